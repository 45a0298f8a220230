# `prepare` exceeded `--memory-limit` when many pairs copied the features of few edges

**Found by** an independent test of the importer.

**Symptom.** 500,000 pairs on one edge with 250 features peaked at 531 MiB under a limit of 150 MiB.

**Cause.** The copied features of a whole shard were allocated at once, outside the spool's estimate.

**Fix.** They are joined, hashed and written in batches of 1 MiB. That input now peaks at 64 MiB.

**Cost.** None; the files are the same.

**Test.** `test_many_pairs_that_copy_the_features_of_one_edge_stay_within_the_memory_limit` in tests/e2e/importing/test_pair_arrays.py.

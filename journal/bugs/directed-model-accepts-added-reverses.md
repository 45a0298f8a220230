# A model of a directed graph accepted a dataset with added reverse edges

**Found by** an independent test of the clients.

**Symptom.** On its own training files prepared with `--undirected`, `test_accuracy` fell from 0.992 to 0.731 without a warning.

**Cause.** `check_reverse_edges` compared in one direction, and a dataset did not record whether its reverses were added.

**Fix.** A dataset records that outside its checksum, and the check covers both directions. A graph that was symmetric as given is accepted.

**Cost.** A symmetric dataset of 0.4.0 or earlier needs `--allow-mismatch` for a directed model.

**Test.** `test_directed_model_refuses_only_added_reverse_edges` in tests/e2e/export/test_pair_results.py.

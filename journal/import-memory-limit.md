# prepare exceeded --memory-limit

**Found by** the outside check of 0.2.0 (inputs). With a limit of 256 MiB, mostly missing vectors of width 768 and an
array of 262,144 columns each took over 660 MiB.

**Cause.** Batches are bounded by their text, but an empty field became a whole vector. The external sort kept a record
per bucket and thread, whatever its size.

**Fix.** A missing vector is one value until it is written. Where a record per bucket does not fit, all buckets share
one. The reserve includes the statistics of each column.

**Test.** `test_missing_vectors_and_wide_features_stay_within_the_memory_limit` in
tests/e2e/importing/test_feature_columns.py.

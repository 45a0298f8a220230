# Missing values became 0 instead of the mean

**Found by** the outside check of 0.2.0 (inputs). A column with values for 1,000 consecutive nodes of a million got the
mean 0 instead of 1012.9, and no standardization.

**Cause.** The sample missed every value.

**Fix.** A column with fewer than 256 sampled values gets its statistics from all rows; other columns keep theirs. That
costs two or three more passes over the features, on one thread.

**Test.** `test_statistics_cover_a_column_that_the_sample_misses` in tests/e2e/importing/test_feature_columns.py.

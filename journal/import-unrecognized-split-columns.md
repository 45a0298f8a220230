# Unrecognized split columns were replaced by a random split

**Found by** an independent test of the clients.

**Symptom.** `train_mask_0` and `test_mask_0` became features, and 60% of the test nodes were trained on.

**Cause.** The check before drawing a split saw the names of files and arrays, but not of columns.

**Fix.** A column that the user has neither selected nor ignored prevents the draw if it has such a name and at most five values, or the names of two splits as values.

**Test.** `test_a_column_that_may_be_a_split_is_not_replaced_by_a_random_one`, for text tables and for Parquet.

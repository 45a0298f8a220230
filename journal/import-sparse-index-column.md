# The values of `id,index,value` became feature indices

**Found by** an independent test of the clients.

**Symptom.** A sparse table gave 4 features instead of 5,000.

**Cause.** A column `index` without a repeat in the sample was taken for a row index.

**Fix.** After the node IDs, it is the feature index if at most a column such as `value` follows. Otherwise it is refused if both readings fit. A first version ignored the last column's name, and an independent test of inputs found that it misread `id,index,word`.

**Test.** `test_a_sparse_feature_index_may_have_the_name_of_a_row_index` in tests/e2e/importing/test_feature_columns.py.

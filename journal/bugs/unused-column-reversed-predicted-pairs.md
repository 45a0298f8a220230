# An unused column of a DataFrame reversed the pairs of `predict_pairs`

**Found by** an independent test of the clients, on a dataset whose source column was `destination`. The same table was right as CSV, and without its third column.

**Cause.** With more than two unselected columns, Python passed `source` and `destination` as `--pair-columns`, which overrode the dataset's recorded names.

**Fix.** `predict_pairs` converts no unused column, and passes `--pair-columns` only if the user did. The binary then took a label column `target` for a second destination, which it already did, unlike 0.4.0, in a table without an unused column. So in a converted table, the names `source` and `destination` precede the other default names. An independent retest found that they must also precede a label that has the recorded name of the destination.

**Cost.** None.

**Tests.** `test_unused_column_does_not_change_the_direction_of_predicted_pairs` and `test_predicted_pairs_may_have_a_label_named_target`.

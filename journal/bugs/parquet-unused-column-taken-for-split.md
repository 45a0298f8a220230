# An unused Parquet column with the value "train" was refused without a remedy

**Found by** an independent retest of [the earlier fix](parquet-part-without-inferred-split.md).

**Symptom.** Every part had `split`, and one also had `vehicle` with the value "train". The error said only that another part must have `vehicle`.

**Cause.** A column with the values of a split was required in every part, even beside a column with a split's name.

**Fix.** Beside such a column, it is unused. Otherwise the error gives the reason and names `edge_split_column`.

**Cost.** None measured.

**Test.** `test_incomplete_column_is_unused_beside_a_named_split`.

The same retest found that such a column [became the split](uniform-column-became-split.md) if all parts had it.

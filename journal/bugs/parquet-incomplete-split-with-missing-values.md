# A Parquet part without the split column lost its rows if the column had "none"

**Found by** an independent retest of [the earlier fix](parquet-part-without-inferred-split.md).

**Symptom.** Only 900 of 1,483 rows were in a split, without a warning.

**Cause.** `is_incomplete_split` did not know the spellings of a missing value that `prepare` accepts in a split column.

**Fix.** It skips them, so such a table is refused.

**Cost.** None measured.

**Test.** `test_incomplete_split_with_missing_values_is_refused`.

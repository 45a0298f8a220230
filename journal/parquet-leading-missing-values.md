# Parquet columns that start without values were dropped

**Found by** the outside check of 0.2.0 (inputs). A feature vanished, or a split was drawn and its masks became
features.

**Cause.** Roles came from the first 256 rows of the first file.

**Fix.** A column without a value there is sampled from its first values in any file. Columns and types come from all
files, and several columns of split names are all used. Empty columns are listed.

**Test.** `test_split_columns_may_start_without_values`, `test_features_and_labels_may_start_with_missing_values` and
`test_column_of_only_later_parts_is_not_dropped` in tests/e2e/python_client/test_python_conversion.py.

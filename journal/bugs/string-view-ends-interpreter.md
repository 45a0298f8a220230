# An Arrow table with a `string_view` column ended the interpreter

Found by an independent test of the importers, as a segmentation fault in `prepare_parquet`.

**Cause.** pyarrow 24 crashes when it exports a column that was cast to that type. `pa.table` did so needlessly for an argument that already was a table.

**Fix.** A table is used as it is, which costs nothing.

**Test.** `test_arrow_table_with_string_views_is_read`. pyarrow 25 does not crash, and the fix was not run with 24, so the test also forbids that call.

# A named range index was not found

**Found by** the outside check of 0.2.0 (inputs). The table had no ID column.

**Cause.** pandas stores such an index in the file's metadata.

**Fix.** It becomes a column if its length is that of the file.

**Test.** `test_named_range_index_is_a_column` in tests/e2e/python_client/test_python_conversion.py.

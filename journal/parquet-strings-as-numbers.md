# Parquet strings were read as numbers

**Found by** the outside check of 0.2.0 (inputs). A selected column "02139" became 2139.

**Cause.** Arrow's cast and the text importer both parse strings.

**Fix.** Features, weights and several targets must have numeric types.

**Test.** `test_strings_are_not_read_as_numbers` in tests/e2e/python_client/test_python_conversion.py.

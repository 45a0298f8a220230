# Nullable string labels raised TypeError

**Found by** the outside check of 0.2.0 (inputs). They contained pandas.NA.

**Cause.** It has no truth value.

**Fix.** It means unlabeled.

**Test.** `test_nullable_string_labels_may_be_missing` in tests/e2e/python_client/test_python_conversion.py.

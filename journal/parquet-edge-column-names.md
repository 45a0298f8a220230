# Some names of edge features were refused

**Found by** the outside check of 0.2.0 (inputs). A feature `start` made the source ambiguous.

**Cause.** The converted file was read by default names.

**Fix.** The endpoints are passed by position. Unused edge columns are now listed too.

**Test.** `test_edge_columns_of_any_name_are_used_or_reported` in tests/e2e/python_client/test_python_conversion.py.

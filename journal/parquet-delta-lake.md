# A Delta Lake directory was read with its removed files

**Found by** the outside check of 0.2.0 (inputs). It was suspected from the code; 0.2.0 accepts a directory with
_delta_log.

**Cause.** The log was skipped like _SUCCESS.

**Fix.** Delta Lake and Hudi directories are refused. A list of their current files works.

**Test.** `test_delta_lake_directory_is_refused` in tests/e2e/python_client/test_python_conversion.py.

# A full disk during conversion raised a bare OSError

**Found by** the outside check of 0.2.0 (inputs). The message had only two byte counts.

**Cause.** Only read errors were translated.

**Fix.** It is an `InputError` that names the directory. The directory's lock is also checked against its path after
`flock`, since the previous holder unlinks it; that race has no test.

**Test.** `test_failed_write_of_the_conversion_is_an_input_error` in tests/e2e/python_client/test_python_conversion.py.

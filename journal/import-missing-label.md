# --missing-label matched nothing

**Found by** the outside check of 0.2.0 (inputs). 120 of 120 markers -999.0 were stored as targets.

**Cause.** The flag was compared as text, and never applied to arrays.

**Fix.** Numbers are compared by value. No match is a warning, and the flag is refused with an array.

**Test.** `test_missing_label_matches_numbers_or_is_reported` in tests/e2e/importing/test_label_columns.py.

# A feature `(1.5)` was read as 1.5

**Found by** a comparison of variants of one table.

**Symptom.** A node table with negative numbers in parentheses, as spreadsheets format them, gave another checksum without a warning.

**Cause.** The field was parsed as a vector of one element.

**Fix.** Parentheses around a single number are no vector, so the value is refused like other formatted numbers. `(1.5,)` and `[1.5]` remain vectors.

**Cost.** None.

**Test.** `test_negative_number_in_parentheses_is_no_vector` in tests/e2e/importing/test_feature_columns.py.

# A row counter was a default feature

**Found by** the tests of importing.md. In a table sorted by label, it gives the labels away.

**Cause.** Only the names of pandas and R marked a row index.

**Fix.** One of several default features that counts the rows is refused with the flags that decide. For a model's
input, its feature count decides instead.

**Test.** `test_row_counter_is_no_default_feature` in tests/e2e/importing/test_feature_columns.py.

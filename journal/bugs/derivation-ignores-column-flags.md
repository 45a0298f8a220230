# `prepare DATASET --redraw-split` ignored `--sample-weight-column`

**Found by** an independent follow-up test.

**Symptom.** The command succeeded, and the checksum did not depend on the flag. `--split-column` and `--categorical-columns` were ignored in the same way.

**Cause.** The flag was refused only if the targets did not change, although a new split or an array of labels has no columns.

**Fix.** Each of these flags requires a table that can have its column.

**Cost.** None.

**Test.** `test_column_flag_of_a_derivation_needs_its_table` in tests/e2e/importing/test_pair_tables.py.

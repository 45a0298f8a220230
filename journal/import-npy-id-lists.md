# Split IDs in .npy files were read as rows

**Found by** the outside check of 0.2.0 (inputs). With IDs from 1, 69 of 195 test nodes became training nodes.

**Cause.** The check for two readings ran only for an unsorted table.

**Fix.** Wherever IDs and rows differ, the lists are tested against both. One fit is used and printed; two are refused.

**Test.** `test_split_arrays_are_read_as_ids_or_rows_only_if_one_fits` in tests/e2e/importing/test_split_columns.py.

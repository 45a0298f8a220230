# Import emptied the user's test_ids.npy

**Found by** a review of the importer during other fixes. With train.txt beside test_ids.npy, `prepare` succeeded and
overwrote the array.

**Cause.** The import directory has symbolic links to the user's arrays, and the splits of text files were written
through them.

**Fix.** A split that an array defines is not written again; if a table defines it too, the input is refused.
`create_npy_file` follows no link.

**Test.** `test_split_array_beside_text_splits_is_used_and_never_overwritten` in tests/e2e/importing/test_split_columns.py.

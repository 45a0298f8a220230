# A split without recognized labels got a misleading error

**Found by** the outside check of 0.2.0 (inputs). The message named edges.csv and labels.npy.

**Cause.** It came from the converted files.

**Fix.** The table importer names the table and `--label-columns`.

**Test.** `test_split_without_labels_names_the_table_and_the_flag` in tests/e2e/importing/test_split_columns.py.

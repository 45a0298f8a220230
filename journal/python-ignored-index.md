# An ignored index was taken for the node IDs

**Found by** a review, as a lead.

**Symptom.** `prepare_parquet` asked for `id_column` although `ignore_columns` named the DataFrame's index. Release 0.2.0 accepted it.

**Cause.** The check for an ambiguous index did not read `ignore_columns`.

**Fix.** `halograph columns` reports the ignored columns, and the check omits them.

**Test.** `test_an_ignored_index_holds_no_node_ids`, which failed without the fix.

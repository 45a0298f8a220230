# Two definitions of a split were merged

**Found by** an independent test of the clients.

**Symptom.** `--train-ids` or `--splits` with 50 nodes, beside a `split` column, gave 600 training nodes. So did a mapping in Python's `split_column`.

**Cause.** Every file and column added its nodes.

**Fix.** Two files, or two columns, that both have nodes of a split must have the same ones. Python's mapping excludes the other split columns.

**Test.** `test_two_definitions_of_a_split_must_agree` and `test_selected_masks_exclude_other_split_columns`.

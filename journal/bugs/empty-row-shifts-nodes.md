# A row of missing values shifted the nodes of a table without IDs

**Found by** an independent test of the clients.

**Symptom.** With `--id-column none`, the row `,,,,` was skipped, and 994 nodes got their successor's features and label.

**Cause.** Spreadsheets write blank rows in that way too, and a table that defines the node count has nothing to be compared with.

**Fix.** Such a table is refused if a row of only delimiters precedes another row. Reading it as a node would shift the nodes of a table with a blank row instead.

**Cost.** None.

**Test.** `test_row_without_values_does_not_shift_the_row_numbers_of_nodes` in tests/e2e/importing/test_node_ids.py.

# Edge tasks refused a node table because of its unused labels

**Found by** an independent test of the importer.

**Symptom.** Link prediction refused a node column `category` with the value `None`.

**Cause.** The nodes' targets were imported and then discarded.

**Fix.** Edge tasks read only the IDs of those files. That still refuses a `train.csv` of pairs, which would otherwise be ignored as a list of nodes.

**Cost.** None.

**Test.** `test_values_of_unused_node_targets_are_not_read` in tests/e2e/importing/test_edge_columns.py.

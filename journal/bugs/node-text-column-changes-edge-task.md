# A text column of the nodes turned an edge regression into a classification

Found by an independent test of the importers. With a node column `category`, ratings from 0.5 to 5 became 10 classes.

**Cause.** The node table set `--text-labels`, which also governs the edges' labels.

**Fix.** The table that has the targets sets the flag. An edge task does not convert the nodes' default labels and splits, and `prepare_arrays` omits node labels beside text labels. It has no cost.

**Tests.** `test_table_has_equal_values_in_every_role_and_format`, `test_text_labels_of_edges_name_the_classes_beside_node_labels`.

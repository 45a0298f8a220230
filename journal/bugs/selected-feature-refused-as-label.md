# An edge task refused a selected node feature that was named `class`

**Found by** an independent test of the clients. The error advised `--feature-columns`, which was given.

**Cause.** The column was a label by its default name, although an edge task uses no labels of nodes.

**Fix.** In an edge task, a selected feature is no default label. A node task still refuses it, because a range of columns may include the labels by mistake.

A second independent test found that `prepare_parquet` still refused it, because it asked for the roles of the nodes' columns without stating the task. It now does.

**Cost.** None.

**Test.** `test_edge_task_may_select_a_feature_with_a_default_name_of_labels` and `test_edge_task_may_select_a_node_feature_with_a_default_name_of_labels`.

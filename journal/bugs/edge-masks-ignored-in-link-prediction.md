# Link prediction replaced the masks of an edge list with a drawn split

**Found by** an independent test of the importer.

**Symptom.** With `train_mask.npy` and its counterparts of one value per edge, 323 of 369 test edges became training pairs. Sample weights were dropped too. A file such as `train_pairs.csv`, or `--train-ids`, had no effect either.

**Cause.** Targets were read only beside `edge_label_index.npy` or `edge_labels.npy`. The path of a bare edge list also skipped the check for an unrecognized split.

**Fix.** A bare edge list becomes pairs first, and keeps the arrays that fit the edges. Arrays that fit only the nodes are reported as unused, and those that fit both are refused beside node labels. Index lists within the range of the nodes stay theirs beside node labels, as citation graphs have them. A flag that splits the nodes of an edge task is refused unless the pairs have a split or `--edge-split-column none` is given.

**Cost.** A directory with a file that may be a split needs `--split-column none`, as in node tasks.

**Test.** `test_split_and_sample_weights_of_an_edge_list_are_used` in tests/e2e/importing/test_link_splits.py, and `test_selected_split_of_the_nodes_is_not_replaced_by_a_drawn_one` in tests/e2e/importing/test_edge_columns.py.

# If `predict` could not use a split, the negatives of an edge list became edges

**Found by** independent tests of the clients and a follow-up test.

**Symptom.** A `test_index.npy` without `train_index.npy` changed 49% of a link model's predictions. The only warning was about the metrics.

**Cause.** `predict` repeats a refused import without the labels, assuming that they serve only the metrics. In a labeled edge list they also say which rows are edges, and only the split removed the others.

**Fix.** `select_unlinked_rows` reads those labels apart from the targets, also in the repeated import and beside `--pairs`, which used to refuse such a list. The repeated import therefore gives the same graph, and repeats any refusal that the targets did not cause. It is skipped if the labels were already ignored.

**Cost.** An edge list whose labels are not 0 and 1 is refused by `predict` too.

**Test.** `test_rows_with_label_0_are_no_edges_although_the_split_is_unusable` in tests/e2e/export/test_link_prediction_input.py.

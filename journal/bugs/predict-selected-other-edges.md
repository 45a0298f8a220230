# `predict` used other rows of a labeled edge list than training

**Found by** an independent retest of earlier fixes.

**Symptom.** After training with `--edge-label-columns none`, `predict` removed every row whose `label` was 0. Conversely, that flag beside `--pairs` made the negatives edges.

**Cause.** Only the present flags decided, and the flag serves both the edges and the pairs.

**Fix.** A dataset and its models record `link_label_column`, which `predict` follows. `has_unlinked_rows` could not decide: it is false for a bare edge list too. Without a record, `none` beside `--pairs` and a 0/1 column `label` is refused, and so are negatives for an earlier model that had none.

**Cost.** None.

**Test.** `test_predict_selects_the_edges_as_training_did` and the two tests after it.

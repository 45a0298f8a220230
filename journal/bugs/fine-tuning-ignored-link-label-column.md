# `--initial-weights` trained on a link model's negatives as links

**Found by** an independent test of the clients.

**Symptom.** After training with `--edge-label-columns bought`, `predict` removed the rows with 0, but fine-tuning on the same files kept them as edges.

**Cause.** Only `predict` read the model's record of that column.

**Fix.** `repeat_preparation`, which both use, applies it. Both also refuse an unselected column of 0 and 1 if the model had negatives. If training left a column `label` unread, fine-tuning needs a flag for a 0/1 column of that name. The first version left it unread too, and an independent retest showed that another graph's negatives then became links.

**Cost.** Those two refusals need `--edge-label-columns`.

**Test.** `test_initial_weights_select_the_edges_as_their_training_did`.

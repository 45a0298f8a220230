# Non-finite scores were exported

**Found by** the outside check of 0.2.0, in training.

**Symptom.** `predict` succeeded with NaN scores, whose class is 0.

**Cause.** Only the loss of the training nodes was checked.

**Fix.** The final pass counts the non-finite scores of all partitions, and any fails the job.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_non_finite_scores_of_unlabeled_nodes_are_not_exported`, which fails on 0.2.0.

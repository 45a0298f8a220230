# `train` exported a leftover inference job

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After Ctrl-C during `--export-best` and deletion of the results, `train` exported a job of 0 steps.

**Cause.** It continued whichever job its cluster directory held.

**Fix.** `TrainingState` continues a cluster only if the run has not finished. Any other run gets a new cluster.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_the_cluster_of_a_finished_run_is_never_continued`.

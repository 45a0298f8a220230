# A refused `train` deleted the checkpoints or dataset of a run

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** `train --overwrite` with a setting that the coordinator refuses deleted an unfinished run. A refused command with another graph replaced the run's prepared dataset.

**Cause.** Both were changed before the new command was known to be valid.

**Fix.** The input is prepared beside the dataset. The earlier run is set aside, and returns, also after a crash, unless the new job has been accepted.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_refused_command_leaves_the_checkpoints_and_the_dataset_of_the_run`.

# `train --resume` reset the learning rate

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** Without `--learning-rate`, a run at 0.002 continued at the default, 0.01.

**Cause.** The default counted as a request.

**Fix.** The rate changes only if a flag or `--config` gives one.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_resume_without_a_learning_rate_keeps_that_of_the_run`.

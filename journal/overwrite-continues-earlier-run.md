# `train --overwrite` continued a run that began with another rate

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** A run ruined by a rate of 5 and continued with `--resume` at 0.001 was continued again by `--overwrite` at 0.001.

**Cause.** `--resume` rewrote the settings, so the run looked like one that had always had that rate.

**Fix.** The settings record that the rate was changed, and `--overwrite` discards such a run. A run of 0.2.0 has no such record.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_overwrite_discards_a_run_whose_learning_rate_was_changed`.

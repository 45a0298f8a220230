# `train` reported another job's results

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After `export --overwrite` into a finished run, `train` printed those metrics as its own.

**Cause.** The marker of a finished run named no job.

**Fix.** It holds the job ID. For the empty marker of an earlier release, the settings and the dataset checksum of the summary must be those of the run.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_finished_train_reports_only_its_own_results`. It caught a first version that took every setting of 0, also a seed, for automatic.

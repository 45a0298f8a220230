# `train` failed if the temporary directory had no `flock`

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** The command ended with an error before its cluster started.

**Cause.** The port registry called `flock` itself.

**Fix.** It uses `try_lock_file`, like every other lock.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_train_works_without_flock`.

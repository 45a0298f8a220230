# A continued `train` replaced another job's export

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** A job was exported into the directory of an interrupted run. Repeating `train` deleted its results and checkpoint.

**Cause.** `train` checked only a new directory, and always exported as with `--overwrite`.

**Fix.** It checks against its own job ID when the job starts and when it publishes. A run that began with `--overwrite` records the checksum of the summary that it may replace, so it can continue without the flag.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_the_results_of_another_job_stay`.

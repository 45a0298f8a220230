# Interrupted commands left their jobs on the cluster

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** After Ctrl-C, the job of `predict`, `compare` or `export` stayed queued or running.

**Cause.** Only success deleted it, and no request could be sent after a signal.

**Fix.** `TemporaryJob` cancels and deletes it. After an error it stays, since it may hold the only results of a long `compare`.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_an_interrupted_command_deletes_its_job`.

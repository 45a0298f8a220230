# `export --scores --dataset` failed after the dataset was moved

**Found by** an independent check of client records.

**Cause.** The named copy was used only if another dataset had replaced the job's.

**Fix.** The export submits the job's location with its checksum, and the named copy if the cluster refuses that.

**Failed attempt.** The client first guessed from its own file system whether the dataset had moved. An independent test made it guess wrongly in both directions.

**Tests.** Those of a replaced dataset and of a renamed parent in `test_temporary_jobs.py`, which failed before.

# An interrupted `train --resume-from ARCHIVE` could not be repeated

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** The same command was refused, because the archive held two jobs.

**Cause.** The new job inherits the archive directory and adds itself to it.

**Fix.** The run had already recorded the checksum of the model that it began from, which now selects the job. A new run is still refused as ambiguous. Not inheriting the directory was rejected, since a continued job would silently lose its backups. For the same reason, a cluster that cannot write there still refuses the job.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_a_run_from_an_archive_continues_after_adding_to_that_archive`.

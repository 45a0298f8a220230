# A test of archives raced with the job that it had restored

**Found by** CI.

**Symptom.** `submit --resume-from DIR` refused the directory, because it held the archives of two jobs.

**Cause.** The test's previous restore inherited `archive_directory`, and had saved its first checkpoint there.

**Fix.** The restored jobs have no archive. The assertions are unchanged.

**Test.** `test_the_job_and_a_restore_report_an_archive_without_a_history_piece`.

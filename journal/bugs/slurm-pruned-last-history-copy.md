# `train.sbatch` deleted the archive with the last copy of a history piece

**Found** by an independent test of operations. An allocation lost the replicas of a piece before its first checkpoint. The next one deleted the previous archive, and with it the records of over 8,000 steps.

**Cause.** An archive without a history piece counts as complete, and only the latest archive was kept.

**Fix.** Before it deletes an archive, the script copies the pieces that the latest checkpoint lacks into that checkpoint's directory. `--resume-from` accepts an intact history piece that the manifest does not list, so the job gets its whole history back. Keeping the earlier archive instead would have cost a whole checkpoint for good, and restored nothing.

**Test.** `test_an_unsaved_step_does_not_outrank_a_later_archive_which_gets_the_earlier_history` in tests/e2e/deployment/test_slurm_script.py, and `test_the_job_and_a_restore_report_an_archive_without_a_history_piece` in tests/e2e/storage/test_long_jobs.py.

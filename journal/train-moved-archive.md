# `train` refuses a RUN_DIR that moved with its archive

**Symptom.** `--archive-directory` has the new path, which counts as another setting. Nothing is lost.

**Cause.** The job's record has the archive's absolute path, and a resumption cannot change it.

**Not fixed.** Three changes were considered, and none was built:

| Change | Objection |
|---|---|
| `train` ignores the difference | The workers would create the old directory again, and archive there. |
| A resumption takes `archive_directory` | It extends the API, needs the checks of a submission, and must report whether the saved step is in the new archive. |
| `train` exports the checkpoint and submits it again | The job gets another ID, so the archive holds two jobs and `--resume-from` becomes ambiguous. |

**Test.** `test_a_run_directory_that_is_renamed_with_its_archive_continues` is expected to fail.

# A resumed job reported an unarchived step without `archive_error`

**Found by** the outside check of 0.2.0 (jobs and storage).

**Symptom.** After `submit --resume-from --archive-directory`, the step was saved, the archive empty and `archive_error` too.

**Cause.** No worker archives an uploaded checkpoint, and its commit set no error.

**Fix.** `archive_error` says to keep the source until the job has archived a checkpoint of its own. A queued job has no worker that could write the archive.

**Test.** `test_an_uploaded_step_is_reported_as_not_archived`.

# `--resume-from` failed on `lost+found`

**Found by** a review, as a lead.

**Symptom.** An archive directory at the root of a file system could not be resumed by a user other than root.

**Cause.** Every subdirectory was listed to find the jobs' archives.

**Fix.** An unreadable subdirectory is skipped, unless it has the name of a job and so may be the intended archive.

**Test.** `test_an_archive_may_have_an_unreadable_subdirectory`, which failed without the fix.

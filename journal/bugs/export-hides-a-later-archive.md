# An export hid a later archive of its job

**Found by** an independent test of the operator's tools.

**Symptom.** After `export JOB --checkpoint --output ARCHIVE/JOB`, `--resume-from ARCHIVE/JOB` started at step 100, although step 3,146 was archived there.

**Cause.** `locate_stored_checkpoint` looked for an archive only in a directory without an export.

**Fix.** If the directory is also the archive of the exported job, or holds that, the later checkpoint counts, in the archive's order. A refusal was rejected, because `train` may archive into its own output directory, and `--resume-from` of that has always worked. Another job's archive does not count for the same reason.

**Test.** `ArchiveTest.FindsTheLaterOfAnExportAndTheArchiveOfItsJob`.

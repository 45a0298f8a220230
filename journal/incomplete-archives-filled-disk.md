# Incomplete archive entries filled the file system

**Found by** the outside check of 0.2.0 (operations); the removal in one operation was a lead of its area sizes.

**Symptom.** While one machine could not write, the others left a `.partial-*` directory for each checkpoint. Archiving never resumed on the full file system.

**Cause.** They were deleted only after a publication. An entry of any size was also removed in one operation with a timeout of 30 s.

**Fix.** Before it writes, a worker deletes the earlier incomplete entries but the latest, which a slower partition may still finish. On a full file system it deletes that one too. An entry is first renamed, so that nobody publishes it meanwhile, and then removed file by file.

**Test.** `ArchiveCleanupTest`, and `test_archiving_resumes_after_one_machine_could_not_write`, which fails on 0.2.0.

**The original case** fails since the [synchronous start](synchronous-start.md), and a second review found no bug in that. It gives the file system 12 times the size of the first checkpoint, which now has no caches: 2 MB for later checkpoints of 15 MB. The job reported the full disk, kept the earlier copy, and archived again once there was space. With the size measured after step 600, the case passes.

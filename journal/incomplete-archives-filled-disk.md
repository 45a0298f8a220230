# Incomplete archive entries filled the file system

**Found by** the outside check of 0.2.0 (operations); the removal in one operation was a lead of its area sizes.

**Symptom.** While one machine could not write, the others left a `.partial-*` directory for each checkpoint. Archiving never resumed on the full file system.

**Cause.** They were deleted only after a publication. An entry of any size was also removed in one operation with a timeout of 30 s.

**Fix.** Before it writes, a worker deletes the earlier incomplete entries but the latest, which a slower partition may still finish. On a full file system it deletes that one too. An entry is first renamed, so that nobody publishes it meanwhile, and then removed file by file.

**Test.** `ArchiveCleanupTest`.

# The check for an old store of 0.3.0 missed machines that started late

**Found** by an independent test of upgrades. Nine machines were upgraded on a snapshot of the store, and the three with a job's latest manifest started late. There was no 503, and the job's only weights were deleted.

**Cause.** The check ran only until the store had its first version, and compared only manifests.

**Fix.** It also compares generations, and it applies to each worker for as long as that has an earlier release's list. A job that ran on in one generation, and whose later manifests are all on late machines, is still noticed only when one of those starts. The first version also halted a correct store when a late worker had a job whose tombstone was evicted, as a further independent test found. After 10,000 deletions, a late worker's unknown job is therefore no evidence, and its files are deleted as before.

**Test.** `StoreThatLacksAGenerationIsNotServed`, `LateWorkerWithALaterManifestKeepsItsFiles` and `LateWorkerWithAJobWhoseTombstoneWasEvictedHaltsNothing`.

# The check for an old store of 0.3.0 missed machines that started late

**Found** by an independent test of upgrades. Nine machines were upgraded on a snapshot of the store, and the three with a job's latest manifest started late. There was no 503, and the job's only weights were deleted.

**Cause.** The check ran only until the store had its first version, and compared only manifests.

**Fix.** It also compares generations, and it applies to each worker for as long as that has an earlier release's list. A job that ran on in one generation, and whose later manifests are all on late machines, is still noticed only when one of those starts. The first version also halted a correct store when a late worker had a job whose tombstone was evicted, as a further independent test found. The second version took no unknown job as evidence after 10,000 deletions, and so deleted its files. A manifest of those releases contains the job's sequence number, which the worker now reports. A job that was submitted after the latest evicted tombstone cannot have had one, so it halts the leader. Only a worker that stays away until the restored store has evicted a still later tombstone is not noticed.

**Test.** `StoreThatLacksAGenerationIsNotServed`, `LateWorkerWithALaterManifestKeepsItsFiles`, `LateWorkerKeepsAnUnknownJobThatFollowsEveryEvictedTombstone`, `ReportsTheSequenceNumberInAManifestOfAnEarlierRelease` and `LateWorkerWithAJobWhoseTombstoneWasEvictedHaltsNothing`. `LateWorkerKeepsAJobOfTheLostStoreAfterLaterTombstonesWereEvicted` is expected to fail.

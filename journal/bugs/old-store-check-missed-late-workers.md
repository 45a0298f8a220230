# The check for an old store of 0.3.0 missed machines that started late

**Found** by an independent test of upgrades. Nine machines were upgraded on a snapshot of the store, and the three with a job's latest manifest started late. There was no 503, and the job's only weights were deleted.

**Cause.** The check ran only until the store had its first version, and compared only manifests.

**Fix.** It also compares generations, and it applies to each worker for as long as that has an earlier release's list. A job that ran on in one generation, and whose later manifests are all on late machines, is still noticed only when one of those starts. The first version also halted a correct store when a late worker had a job whose tombstone was evicted, as a further independent test found. The second version took no unknown job as evidence after 10,000 deletions, and so deleted its files. A manifest of those releases contains the job's sequence number, which the worker now reports. A job that was submitted after the latest evicted tombstone cannot have had one, so it halts the leader.

That still missed a worker that stayed away until the restored store had evicted a later tombstone: with the real 0.3.0 and 10,050 deletions after the upgrade, the job's files were deleted. But every manifest of those releases precedes the upgrade. The store now records its first sequence number after the upgrade, and a manifest with that number or a later one halts the leader whatever was evicted. The same run then keeps the files, and those of a job that was really deleted still disappear. The cost is one field in the cluster's record.

**Open.** The restored store may have passed the job's number while it still ran the earlier release, or 0.4.0 may have upgraded it, which recorded no number. After the eviction, the store and the worker then have the same bytes as if the job had been deleted, and its files must disappear. Keeping the files of every such job would leave those of deleted jobs on any worker that was down; halting for them was the first version, which stopped a correct store.

**Test.** `StoreThatLacksAGenerationIsNotServed`, `LateWorkerWithALaterManifestKeepsItsFiles`, `LateWorkerKeepsAnUnknownJobThatFollowsEveryEvictedTombstone`, `ReportsTheSequenceNumberInAManifestOfAnEarlierRelease` and `LateWorkerWithAJobWhoseTombstoneWasEvictedHaltsNothing`. For the recorded number, `LateWorkerKeepsAJobOfTheLostStoreAfterLaterTombstonesWereEvicted` and `LateWorkerDeletesTheLastJobBeforeTheUpgradeAfterItsTombstoneWasEvicted`. `LateWorkerKeepsAJobWhoseSequenceNumberTheRestoredStoreReusedBeforeTheUpgrade` is expected to fail.

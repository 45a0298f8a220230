# The weights of a step that was just saved had only two replicas

The promise checker found it in one of 13 power cuts: one rack stayed off, another machine returned with an old disk, and the job stalled. The checker then skipped the old disk in just that situation. An independent test of storage later saw two replicas in 268 of 286 samples on slow links.

**Cause.** The save freed the previous weights, on five machines, while the copies of the new ones had only been ordered.

**Fix.** The commit waits until the model and new history pieces are on their intended holders. The save checks that again, because machines may have returned in between. Waiting only at the save does not suffice: after a power cut, a committed step may have been reported as saved, so the job cannot return to the previous one. Keeping the previous weights longer does not help either, since `saved_step` never falls.

The commit, the save and the success share one deadline of three failure timeouts, so that a worker that reaches only the leader stops no job. The promise checker always uses its old disk again.

An independent retest showed that this deadline also stopped training: with one idle machine that reached only the leader, each survivor checkpoint took 30 s, and a job whose members crashed every 25 s made no progress. While the members wait for the save, as after a recovery, a pause or SIGTERM, the deadline is now one failure timeout (`PausedJobWaitsOneFailureTimeoutForFurtherReplicas`). Excluding such a machine was not tried, since slow links or the source may be the cause.

**Cost.** A save takes one more copy of the model. A silent idle machine delays it until that machine is lost, and one that cannot copy delays every save by one to three failure timeouts.

**Test.** `JobThatHasJustSavedRestartsWithoutOneRackAndWithOneOldDisk`, which was expected to fail, `CommitWaitsForFiveReplicasOfTheWeights`, `SaveWaitsForTheMachinesThatReturnAfterTheCommit` and `CopiesThatNeverEndDelayEachSaveByOneGracePeriod`.

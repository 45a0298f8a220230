# A repair retried only its preferred targets

**Found by** a review of the replica logic.

**Symptom.** The only idle worker could not copy a piece. It got the order again and again, and the piece kept one replica although another job's worker could have stored it.

**Cause.** A new attempt changed only the hash that decides between workers of equal rank.

**Fix.** The second attempt draws from other jobs' workers too, and later ones also from excluded workers whose disks work. The same holds for manifests.

An independent test of that fix found that each commit restarted the attempts, so a job that saves often never left the first. Each piece now has its own start time.

**Test.** `LeaderTest.NewCheckpointsDoNotKeepARepairOnItsFirstTarget` and `RetainedCheckpointTest.RepairTriesAWorkerOfAnotherJobIfTheIdleOneCannotCopy`, which failed without the fix.

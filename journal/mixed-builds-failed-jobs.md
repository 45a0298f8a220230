# Upgrading the coordinators first failed every job

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** Workers of 0.1.0 refused the settings of a leader of 0.2.0 with a permanent error.

**Cause.** The scheduler ignored a worker's build. Members of different builds also write unequal model pieces.

**Fix.** Only workers with the leader's commit and version get a partition. The version separates builds from source archives, whose commit is `unknown`. Other workers keep their running generation and their replicas. The cost is that a job which needs a new generation during an upgrade waits for upgraded workers, or shrinks to them.

**Test.** `JobRecoveryTest.OnlyWorkersOfTheLeadersBuildGetPartitions`.

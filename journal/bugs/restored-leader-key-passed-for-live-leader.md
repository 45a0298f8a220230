# A restored store counted as continuous if its leader key lasted for 8 s

**Found** by an independent test of the operator's tools. Two coordinators were restored from snapshots while the former leader and the workers stayed off, and one was paused for 6 s. The API then served the snapshot: the saved step fell from 5,000 to 2,000, and a revoked token worked. An external etcd with an election timeout of 5 s needed no pause.

**Cause.** A follower took a leader key that outlasted two leases as proof of a running leader, so its own term was a failover, which waits for no holder. But etcd renews every lease at each start and election.

**Fix.** Only a commit that the follower observes is such a proof. Periodic empty commits of an idle leader would have kept the shortcut, but would make an idle cluster write to its disks.

**Cost.** A coordinator that has seen no commit since its start treats its first term as a restart of the store. If the leader's workers failed with it, that failover takes a failure timeout longer.

**Test.** `LeaderKeyThatNeverChangedMayComeFromAnOldCopy`. It replaces a test that asserted the fault.

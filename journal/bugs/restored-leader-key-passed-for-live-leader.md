# A restored store counted as continuous if its leader key lasted for 8 s

**Found** by an independent test of the operator's tools. Two coordinators were restored from snapshots while the former leader and the workers stayed off, and one was paused for 6 s. The API then served the snapshot: the saved step fell from 5,000 to 2,000, and a revoked token worked. An external etcd with an election timeout of 5 s needed no pause.

**Cause.** A follower took a leader key that outlasted two leases as proof of a running leader, so its own term was a failover, which waits for no holder. But etcd renews every lease at each start and election.

**Fix.** Only a commit that the follower observes is such a proof. The first version stopped there. A further independent test showed that an idle cluster then took every failover after a rolling restart for a power cut, and waited for a read quorum. So a follower that lacks the proof says so in its status, and the leader makes an empty commit. Periodic commits were rejected, because an idle cluster would never stop writing. A leader of 0.4.0 makes no such commit. Beside upgraded followers, its failure together with two of four workers therefore waited for those workers, and lost nothing. The upgrade steps stop all coordinators first, which excludes that state.

**Cost.** One or two commits after a follower's start. A failover within about a second of that start counts as a restart of the store.

**Test.** `LeaderKeyThatNeverChangedMayComeFromAnOldCopy`, which replaces a test that asserted the fault, and `IdleLeaderCommitsOnlyForAFollowerThatHasSeenNoCommit`.

# A leader that was cut off from its holders kept its term

**Found** by an independent test of the core. The leader's machine lost its links to 7 of 16 machines, among them four of the eight holders. Nothing was saved for 30 failure timeouts, although every worker reached both followers.

**Cause.** A leader resigned only if a follower had more searching workers than it had workers. A write quorum is lost with fewer, and the read quorum of a small cluster with one.

**Fix.** The leader publishes the holders without which it cannot serve or confirm. It also resigns if one of those reaches a follower and not itself. A quorum computed from the stored list would have acted before the evictions, but would have repeated the quorum rules and missed a restart.

An independent test then showed a holder whose inventory took 15 s. Meanwhile only the followers got its heartbeats, so each leader resigned. A coordinator now also counts a worker whose bytes arrive (`WorkerCountsWhileItsInventoryArrives`).

**Cost.** The leader resigns only after it has lost those workers, so their jobs recover. If further holders are really down, one failover is in vain.

**Test.** `test_leader_resigns_if_its_write_quorum_reaches_only_a_follower` and `OneAwaitedHolderThatMissesTheLeaderCountsForAFollower`.

# The leader counted memory as free that a move, a lost member or a paused worker needed

Found by an independent test of the core, in four forms. Each put two partitions in the memory of one, such as 618 MiB under a limit of 560.

**Cause.** The free memory subtracted only the present layout of live members, and each worker belonged to one pool, that of its lowest cgroup limit.

**Fix.** A worker is charged against every limit from its host down to its own cgroup, which replaces the proportional shares of a host. The charge is the larger of its job's present and pending layouts, also while it is lost, because it gets its partition back. A member that is evicted for silence is charged even against its own job, until it registers again or its port refuses a probe. The leader does not store that charge, so a failover forgets it.

**Cost.** On a full host, a job waits for a paused member's process to end before a spare replaces it there.

**Tests.** `WorkerPoolTest.OtherJobsLeaveTheMemoryOfAPendingMove`, `OnlyItsOwnJobGetsTheMemoryOfACrashedMember`, `CgroupsTogetherHaveAtMostTheLimitOfTheirParent`, and `test_paused_member_keeps_its_memory_until_it_ends`.

# Unreachable idle workers caused the exclusion of a healthy member

**Found by** an independent test of the promises.

**Symptom.** A job ran on three healthy machines. A fourth had eight idle workers that reached only the leader. Nothing was saved, a member was excluded, and 13 recoveries followed.

**Cause.** After a replica target failed, the planner took the least loaded worker, which was the next idle one. Each attempt cost a timeout, and after three the sender was blamed.

**Fix.** After a failure the planner prefers machines without a failed target, and then members, whose links the steps test. A second independent test rejected the opposite order, which tried each member of a machine that refused new connections. The original case now has no recovery, and at most 2.7 timeouts between saved steps.

**What remains.** A job whose members are all on one machine has no such target, so three unreachable machines in a row still exclude its sender. Spares that can connect to no peer are [found by probes](candidate-probes.md).

**Test.** `ExclusionTest.MemberReplacesAnUnreachableIdleReplicaTarget` and `ReplicaPlannerTest.LeavesTheMachineOfAFailedTargetEvenIfItHasMoreMembers`.

# Recoveries repeated the links that had just failed

**Found by** an independent test of recovery from faults. With eight spares on a machine with a wrong MTU, a job made 32 attempts in 156 failure timeouts before it shrank. After a cut between two groups of machines, another made 14 attempts that mixed the groups.

**Cause.** The leader counted broken links per worker, and forgot between which machines they were. It also chose the suspect of each link separately, which could remove members of both groups.

**Fix.** A job records the pairs of machines. The placement combines such a pair last, and after two failures not at all if the job can shrink. One failure is not enough, because a machine may be a rack with one faulty worker. The members that stay are a maximal set without a broken link. The record outlasts commits, or the job would grow back onto the same spares, and expires after a doubling backoff. A first version recorded a generation's links after choosing the next one's workers, which cost a third attempt.

**Cost.** After a repair, a shrunk job grows onto those machines only when the record expires: after 12 failure timeouts at first. The record is not stored, so a failover repeats up to two attempts per machine.

**Test.** `FailedAttemptsTest` and `CutBetweenGroupsTest`.

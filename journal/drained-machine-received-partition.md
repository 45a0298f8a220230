# A drained machine received a partition

**Found by** an independent test of operations.

**Symptom.** A spare was drained during a move to it. `drain` succeeded, and the next generation started there.

**Cause.** A move did not check its new workers for a drain.

**Fix.** Such a move is abandoned.

**Test.** `RunningJobTest.MoveIsAbandonedWhenItsSpareIsDrained`.

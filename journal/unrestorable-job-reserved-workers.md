# A job without its weights blocked the queue

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** After all its machines crashed, a job reserved the two healthy workers for good.

**Cause.** It began to shrink although no live worker had its weights, and only the path before that move released workers.

**Fix.** A job shrinks only if it can restore its weights, and every wait for a restore releases its workers to waiting jobs after the grace period.

**Test.** `JobRecoveryTest.JobWithoutItsWeightsKeepsItsLayoutAndLeavesTheSparesToOthers`.

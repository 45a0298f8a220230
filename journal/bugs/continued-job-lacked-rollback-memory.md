# A continued job had not reserved the memory for a rollback

**Found by** an independent test of the core.

**Symptom.** A job with 2 million weights was resumed from 20 steps to 150. It kept its reservation of 443 MiB, and reached 464 MiB during a recovery. Another moved to one worker at step 132, reserved 438 MiB there, and reached 449.

**Cause.** [The estimate](rollback-reserved-within-start.md) includes the rollback state only for a job whose steps, learning rate and worker count let it speculate. All three can change while the job keeps its state.

**Fix.**

- A resumption that lets the job speculate estimates its memory again, on the same partition map.
- A resumption with a lower learning rate is estimated with the former one, because its first step may be the rollback.
- A job whose start is too short for its new rate stays synchronous. So does one that gets a new rate in its speculative period before any stale step, which a retest found missing at step 128.

**Rejected.** Reserving it for every default job would end the dependence on the settings, but refuse wide jobs that cannot leave their start. Telling each layout whether its job ever had several workers needs a stored field.

**Tried and reverted.** Reserving the state on one worker too fixed the move, but a retest found that it refused new one-worker jobs, which cannot have the state: one with a peak of 257 MiB reserved 663 instead of 438. That was worse than an excess of 2.5% after a rare move.

**What remains.** A job that moves to one worker in its speculative period omits the state, as `test_job_that_continues_on_one_worker_reserves_the_memory_of_its_rollback_state` shows. And if a job moves between a resumption with a lower rate and the end of the rollback in its first step, the new layout omits the state. `RollbackTest.TheEstimateForALowerLearningRateCoversThePendingRollback` expects that failure.

**Tests.** `RollbackTest.ANewLearningRateEndsTheSpeculationBeforeAnyStaleStepToo`, `test_continued_job_reserves_the_memory_for_a_rollback` and `SynchronousStartTest.OneThatIsTooShortForANewLearningRateKeepsTheJobSynchronous`.

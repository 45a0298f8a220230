# A machine that kept restarting stalled a job

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** A queued job waited for 8 workers for ten grace periods, while 6 were idle.

**Cause.** Any change of any worker's status restarted a queued job's grace period.

**Fix.** Queued and active jobs share `GracePeriod`, which only each worker's first arrival restarts. The smaller layout leaves out the workers that have just returned from a loss.

**Test.** `JobRecoveryTest.QueuedJobShrinksToItsStableWorkersWhileAnotherKeepsRestarting`.

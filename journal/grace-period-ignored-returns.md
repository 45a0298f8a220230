# Returning workers did not restart the grace period

**Found by** an independent test of the core.

**Symptom.** Four workers crashed and returned after 25 to 37 s. At 30 s the job shrank to two and rebuilt its caches.

**Cause.** Only a new highest count of live workers restarted the period, and the first loss had set that to three.

**Fix.** Each worker's first arrival restarts it.

**Test.** `JobRecoveryTest.EachReturningWorkerRestartsTheGracePeriod`.

# A job that had been queued did not wait for its caches

**Found by** an independent test of the core.

**Symptom.** A restart of 2 s of both holders made a resumed job rebuild its caches.

**Cause.** The wait was counted from the time at which the job was queued.

**Fix.** A queued job's grace period starts when it first lacks workers or replicas. Every restore also waits one grace period from the loss of a holder.

**Test.** `JobRecoveryTest.GracePeriodOfAQueuedJobsCachesStartsAtTheLossOfTheirHolders`.

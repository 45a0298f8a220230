# The other workers throttled the checkpoint of one worker's SIGTERM

**Found by** an independent test of the core.

**Symptom.** With caches of 128 MB the worker exited after 25 s, and the job returned from step 86 to 5. A periodic checkpoint in transit was lost too.

**Cause.** Only the signalled worker knew that something waited for the checkpoint.

**Fix.** The leader tells every member that one is shutting down, which lifts the rate limit of the pending checkpoint and of the next.

**Test.** `LargeTransferTest.ShutdownEndsTheRateLimitOfThePendingAndTheNextCheckpoint` and `RunningJobTest.MembersLearnThatOneOfThemIsShuttingDown`.

# A replica target that had failed once blocked another machine's drain

**Found by** an independent check of clients' records.

**Symptom.** On three machines, a link was cut for 15 s. A later `drain` of the third machine never returned.

**Cause.** A target that has failed ranks behind all others for the rest of the generation, even behind a draining or excluded one.

**Fix.** Once such a last resort has stored the pending checkpoint, the partition's failures are forgotten. A fault that persists then delays each checkpoint by one failed attempt.

**Test.** `RunningJobTest.FailedReplicaTargetIsTriedAgainOnceADrainingOneHasStoredTheCheckpoint`, which failed without the fix.

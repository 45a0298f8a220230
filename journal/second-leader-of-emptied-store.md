# The second leader of an emptied store accepted a job again

**Found by** the simulation, in seed 28,000,725.

**Symptom.** Two emptied machines connected just before a live one that held the job, and its idempotency key gave a second job.

**Cause.** Only the first term of a store gave live workers time to connect.

**Fix.** Every term does that starts without a list of machines.

**Test.** `RollbackRecoveryTest.SecondLeaderOfAnEmptiedStoreWaitsForLiveWorkersToo`.

# A replay failed if the holders of a cache paused

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** After three failure timeouts the caches were rebuilt, and the next digest differed.

**Cause.** The leader did not know a replay from an ordinary job. For the same reason it could give a replay a spare with another instruction set.

**Fix.** The job's record has `is_replay`. Such a job waits for the holders, and for a spare with one of its instruction sets.

**Test.** `JobRecoveryTest.ReplayWaitsForTheHoldersOfItsCaches` and `ReplayTakesNoSpareWithAnotherInstructionSet`.

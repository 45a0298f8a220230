# A drain during an upgrade shrank a job to the upgraded spares

**Found by** an independent test, as a lead.

**Symptom.** With upgraded coordinators, draining one machine moved a whole job to the few upgraded idle workers.

**Cause.** Members of another build cannot join a new generation, so the move dropped them all.

**Fix.** The drain waits, and says why, until upgraded spares can take every partition.

**Test.** `JobRecoveryTest.DrainDoesNotShrinkAJobToTheUpgradedSpares`.

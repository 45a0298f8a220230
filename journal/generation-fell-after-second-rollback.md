# A finished job's generation fell after a second rollback

**Found by** an independent test of rollbacks, as a lead.

**Cause.** Each adopted manifest raises the generation, so the result depends on the order in which workers connect. A finished job never wrote that result to its manifest.

**Fix.** The repair of replicas revises the manifest of each restored job. The cost is one more manifest per job after a rollback. A second rollback before that write can still repeat a generation, as it can right after any generation's start.

**Test.** `RollbackRecoveryTest.GenerationOfAFinishedJobDoesNotFallInASecondRollback`.

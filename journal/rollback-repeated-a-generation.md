# After a rollback, a job's step fell within one generation

**Found by** a review of rollbacks, as a lead.

**Symptom.** A resumed job trained 1,000 steps in generation 2, on one machine. The store was rolled back while that machine was down. The job then showed generation 2 again, at its saved step.

**Causes.** A restored generation is one above the highest that the leader can find.

- The start of a generation revised the manifest only of a job without a checkpoint. Otherwise only the members knew the generation until the next checkpoint or change of replicas. Three attempts with recoveries instead of a resumption did not show the bug, because a recovery changed the replicas.
- Only the leader's memory said that a generation came from a restoration. After a failover, a worker that had run the same generation in the lost history went unnoticed. This was shown in a unit test only.

**Fix.** Every start of a generation revises the manifest. `is_manifest_outdated` is then set exactly while the generation is a restored one that no manifest has, so a new leader reads that fact from it.

**Cost.** One more manifest in the store and on two workers per generation. The start does not wait for the workers' copies, so a rollback before they are written can still repeat a generation.

**Tests.** `test_generation_rises_in_a_rollback_without_the_machine_of_a_resumed_job` and `RollbackRecoveryTest.RestoredGenerationExceedsThatOfAWorkerThatRepliesToTheNextLeader` failed without the fix.

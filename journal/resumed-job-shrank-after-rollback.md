# After a rollback, a job resumed with `--workers` ran on fewer

**Found by** a review of rollbacks, as a lead, and reproduced on a local cluster.

**Symptom.** A job was resumed with `--workers 3` on two workers, and waited as documented. After a rollback of the store it ran on the two.

**Cause.** A job may shrink once it has run, which the leader read from its generation. The restoration raises that too: when it ends the old store's running generation, and for each inventory or manifest that is ahead of the store. The next adopted manifest took those increments for starts.

**Fix.** The leader keeps the highest generation that a record or a worker has shown apart from the restored one. Only the former decides whether the job has run, and any worker above it restarts the job.

**Rejected.** Raising the generation only once per rollback needs no second number, but gives lower generations than before, and so repeats more that only an absent machine knows.

**What remains.** The second number is not stored. A leader that takes over in the middle of a restoration assumes the restored generation minus one, so it can misjudge whether such a job has run.

**Tests.** Both cases of `test_waiting_job_keeps_the_worker_count_of_its_resumption` and `RollbackRecoveryTest.ResumedJobShrinksOnlyIfAWorkerShowsThatItHasRun` failed without the fix.

# The Slurm script requeued a crashing job without limit

**Found by** a review, as a lead. It was reproduced with SIGKILL in place of the kernel's out-of-memory kill, and stubs of Slurm.

**Symptom.** Every allocation lost its workers before a checkpoint, and requeued itself.

**Cause.** The script kept no record of earlier allocations.

**Fix.** An allocation without a failed node records its last archived step. The third at one step exits with status 75. The record is per Slurm job, so `sbatch` starts a new count.

**Test.** `test_a_job_whose_workers_always_crash_is_requeued_only_twice`, which failed without the fix.

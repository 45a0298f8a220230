# A past archive error kept a stalled Slurm job in its allocation

**Found by** a review, as a lead.

**Symptom.** The archive was full when a worker failed. After it had space again, the script still did not requeue, so the allocation would idle until its time limit and then delete the unarchived steps.

**Cause.** `archive_error` was true: only a partition's own worker repeats a write to the archive, and that worker was lost.

**Fix.** The script exports the saved checkpoint from the replicas to a hidden directory of the archive, renames it to an entry, and requeues. While the export fails, it keeps the allocation as before.

**A gap.** An independent test of the fix killed both holders of a cache, so no export could succeed. The requeue at the time limit then deleted the saved step. If a piece has no live holder, the script now restarts the crashed workers and exports again.

**Test.** `test_a_stalled_job_is_requeued_with_its_saved_step_once_the_archive_has_space`, which failed without the fix.

# The Slurm script deleted steps that were not archived

**Found by** an independent test of operations.

**Symptom.** The shared file system was full when the time limit's signal came, and had space 10 s later. The script printed that step 2435 was saved, deleted its replicas, and requeued from step 469.

**Cause.** `halograph checkpoint` returns when a step is on two machines, and the script took that for archived. A failed export lost unarchived final results in the same way.

**Fix.** The script waits while the job has an `archive_error`, within its 8 minutes, and repeats a failed export of unarchived results. `checkpoint` itself is unchanged, since a broken archive must not block an upgrade.

A second tester put Slurm's log on the full file system too. A failed `echo` then ended the retries under `set -e`, and the replicas were deleted. All output now passes through a copier that ignores write errors.

A review found that a failed `status` request counted as archived, with the same loss. Only an empty `archive_error` counts now, and `checkpoint` retries for the whole 8 minutes. The last two tests below fail the first `status` request.

**Tests.** `test_the_script_saves_and_requeues_although_its_log_is_full`, `test_the_replicas_stay_until_the_saved_step_is_archived` and `test_the_export_of_unarchived_results_is_repeated`, which failed without the fix.

# A restored job without a checkpoint reused event index 0

**Found by** an independent check of the record of requests. A client that followed the log missed the new events.

**Cause.** A job without events and without a checkpoint counted as new, also if it came from a record manifest.

**Fix.** The indices of such a job jump after a rollback, like those of any other.

**Test.** `test_event_index_of_a_job_without_a_saved_step_is_not_reused`.

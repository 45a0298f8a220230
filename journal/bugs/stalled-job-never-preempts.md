# A job that had lost its workers never preempted another

**Found by** an independent test of jobs and scheduling. A `high` job whose only worker had crashed was still stalled after 25 failure timeouts, while a `low` job ran on the other four. Submitting any unrelated job ended the stall. A `high` job that could shrink did so, and changed its digest, beside `low` jobs.

**Cause.** The scheduler saw only queued jobs and updates. A stalled job returned to the queue only if another job waited.

**Fix.** At its wait limit the job makes a `WorkerRequest`: a second, queued entry for the missing workers, with a reservation. It releases its other workers only once the scheduler has refused that. A job that can shrink preempts only lower priorities, because stopping a job of its own priority for one worker wastes more than the shrink, and it waits for at most one grace period. Returning the job to the queue at once was rejected: it discards the survivors' steps and empties the progress.

**Cost.** A job that can shrink may wait three more failure timeouts for a lower priority's checkpoint. A preemption is not withdrawn if the lost worker returns meanwhile.

**Test.** `WorkerRequestTest`.

# A hung archive thread stopped a job's saves

**Found** by an independent test of recovery, which suspended each thread of a member. With `--archive-directory`, the job trained to its last step and saved nothing, beside two idle spares. A preemption of it never ended, and blocked the queue.

**Cause.** A receipt waits for the first attempt to archive its checkpoint. Each operation on the archive has a timeout, but the archiver's thread enforces those itself. The hang detector saw only the writer's thread, which kept running. The test of stuck nodes suspends this thread too, but its jobs have no archive.

**Fix.** The archiver has an activity deadline, like the writer. Each wait for an operation on the archive postpones it, so a slow or blocked archive excludes no worker. The original case now saves its last step.

**Rejected.** A deadline for the whole attempt: the number of its operations grows with the history, and a slow archive would exclude every worker.

**Cost.** The worker is excluded after four failure timeouts and 4 s. If the thread hangs within an attempt, that takes a second more for each MiB of its pieces.

**Test.** `CheckpointArchiverTest` and `BlockedArchiverMissesTheActivityDeadline`.

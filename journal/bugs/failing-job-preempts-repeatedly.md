# A job whose dataset was missing preempted a healthy job without end

**Found by** an independent test of jobs and scheduling. It did so ten times in 30 failure timeouts. A job with an error of its own did so for each of its 120 attempts.

**Cause.** A worker dropped its probe results when it got another job, so after each backoff, which is at most three timeouts, the job looked runnable.

**Fix.** Busy workers also probe the dataset of a waiting job that has failed, or that some worker cannot open. For errors that no probe finds, the interval between the job's preemptions keeps doubling, up to 256 timeouts. Its attempts on idle workers are as frequent as before.

**Cost.** After a long series of failures, a repaired job may wait for up to 43 minutes before it preempts.

**Test.** `WorkerRequestTest.BusyWorkersProbeTheDatasetOfAQueuedJobThatHasFailed` and `JobThatKeepsFailingPreemptsAtDoublingIntervals`.

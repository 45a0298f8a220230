# A stalled job kept its workers from a job that waited for an update

**Found by** an independent test of jobs and scheduling. A job with `--rebalance off` had lost two of four workers, and held the other two for as long as another job waited for one more worker.

**Cause.** `is_any_job_waiting_for_workers` counted only queued jobs.

**Fix.** It also counts an update that the cluster could satisfy.

**Cost.** No shrunk job grows back while such an update waits, as for a queued job.

**Test.** `WorkerRequestTest.StalledJobReleasesItsWorkersForAnUpdate`.

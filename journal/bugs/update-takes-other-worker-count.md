# A job that waited for an update moved to a worker count that nobody had asked for

**Found by** an independent test of jobs and scheduling. A job on 2 workers asked for 5 and moved to 3, so withdrawing the request did not restore its digest.

**Cause.** `consider_growth` took the raised worker count for that of a job that had shrunk.

**Fix.** A job with a pending update does not grow by itself. The scheduler gives it all workers at once.

**Cost.** None.

**Test.** `RunningJobTest.JobThatWaitsForAnUpdateTakesNoOtherWorkerCount`.

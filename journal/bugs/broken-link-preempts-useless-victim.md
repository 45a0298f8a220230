# A job with a broken link kept preempting a job on the machine that it could not reach

**Found by** an independent retest of [the worker requests](stalled-job-never-preempts.md), which introduced it; no release has it. It preempted that job four times in 90 s and made no step, although other jobs held suitable workers.

**Cause.** The choice of victims ignored the job's failed links.

**Fix.** Only workers without a recent broken link to a member that stays count towards a request.

**Cost.** Without such workers the job preempts nobody until the link heals or its record expires.

**Test.** `WorkerRequestTest.JobPreemptsNoWorkersThatItCouldNotReach`.

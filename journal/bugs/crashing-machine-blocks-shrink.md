# Two workers that crashed at every start stalled a job that could have shrunk

**Found by** an independent test of recovery from faults. After 60 failure timeouts the job was stalled at the same step, beside three healthy workers.

**Cause.** The job's backoff doubles with every crash, but each worker's exclusion only with its own. So a faulty worker was always back before the next attempt.

**Fix.** At a backoff the job avoids the workers that crashed since its last progress, and each machine on which several did, until two grace periods after the backoff. The queue then shrinks it. Other jobs may still use those workers, since the job itself may be the cause. Crashes on three machines, or on all, count as common and avoid nothing. A first version also avoided a single worker, which delayed a job whose only faulty worker had long recovered; its exclusion suffices.

**Cost.** A job that cannot shrink after all, for lack of memory, waits six more failure timeouts per attempt.

**Test.** `FailedAttemptsTest.JobContinuesWithout*`.

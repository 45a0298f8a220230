# A drain never ended while another job held the remaining workers

**Found by** an independent test of jobs and scheduling. A `high` job stayed on a draining machine beside a `low` job, with the reason "no other worker is idle".

**Cause.** A drain could only take idle workers or shrink the job.

**Fix.** The job requests the workers as [a stalled job does](stalled-job-never-preempts.md). If the scheduler refuses, it shrinks. If it cannot, and the other machines could hold it, it saves and returns to the queue with a reservation. That stop is stored as a preemption without a preemptor, so it outlasts a failover, and is withdrawn with the drain.

**Cost.** Such a job waits in the queue, where it used to keep running and hold up the drain. Its `preemption_count` rises.

**Test.** `WorkerRequestTest.JobOnDrainingMachines*` and `UndoneDrainWithdrawsTheStop`.

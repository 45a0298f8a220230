# A drain stopped a job whose pending update the other machines could not hold

**Found by** an independent retest of [the worker requests](stalled-job-never-preempts.md), which introduced it; no release has it. The job returned to the queue, and stalled there beside four idle workers, for the five of its update.

**Cause.** The drain tested the present layout, but a queued job takes that of its update.

**Fix.** It tests the layout of the update.

**Cost.** Such a job holds up the drain until a spare is idle.

**Test.** `WorkerRequestTest.JobStaysOnADrainingMachineIfTheOthersCannotHoldItsUpdate`.

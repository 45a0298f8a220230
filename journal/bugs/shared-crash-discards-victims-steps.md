# One crash made a job of a lower priority lose its survivors' steps

**Found by** an independent retest of [the worker requests](stalled-job-never-preempts.md), which introduced it; no release has it. A machine's crash hit a `high` and a `low` job. The first preempted the second, which fell from step 1,505 to 0.

**Cause.** A job in an outage yields its workers without a checkpoint, and now the crash itself supplied the preemptor.

**Fix.** While any job requests workers, a job in an outage cannot be preempted. It recovers first, or releases its workers by itself.

**Cost.** The `high` job shrinks in that case, as it did in 0.4.0.

**Test.** `WorkerRequestTest.JobThatTheSameCrashHitIsNotPreemptedBeforeItsRecovery`.

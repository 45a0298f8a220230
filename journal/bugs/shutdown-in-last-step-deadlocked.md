# SIGTERM during the last step hung the job

**Found by** an independent test of the core. At 8 Mbit/s, one of two members got SIGTERM during step 12 of 12, while the checkpoint of step 9 was still being replicated. The job stayed `running` without a reason or a saved step, and the worker did not exit.

**Cause.** [An earlier fix](shutdown-starved-pending-checkpoint.md) made a worker that shuts down wait for the pending checkpoint without a deadline, also before the final one. The other members wait for 0.5 s, abandon it, and then wait for that worker in the final pass.

**Fix.** Only the wait before a step has no deadline, because no member can replace the checkpoint without that step. It costs nothing.

**Test.** `WorkerControlTest.AShutdownInTheLastStepDoesNotWaitForAnEarlierCheckpoint`.

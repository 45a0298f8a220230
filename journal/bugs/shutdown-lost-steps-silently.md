# A shutdown gave up unsaved steps without a warning

The promise checker found it at 2 Mbit/s: one of 14 shutdowns reached `--shutdown-timeout 100` and lost 54 steps. The worker's log said only `exiting`.

**Cause.** No path to the exit compared the run's step with the saved one.

**Fix.** An exit logs the unsaved steps of the worker's present run, and whether the timeout or the cluster was the cause. The timeout is not extended while the checkpoint advances: it is the administrator's limit, after which a service manager sends SIGKILL anyway.

That missed a worker that exits while it loads a later generation, although it still holds the steps of the earlier one for a survivor checkpoint. Until its run trains, the warning now covers the job's earlier runs too.

**Cost.** None.

**Tests.** `test_sigterm_ends_a_worker_whose_leader_is_silent` and `WorkerControlTest.AShutdownWhileLoadingWarnsOfTheStepsOfTheEarlierGeneration`.

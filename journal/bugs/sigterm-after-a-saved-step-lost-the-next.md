# SIGTERM just after a saved step lost the next one

**Found** by an independent review of the tests, in seed 271 of `PlannedStopsCostNoStep`. A worker got SIGTERM in the first step of a generation, and exited after 0.14 s with "steps 27 to 27 are not saved", although a second machine ran. It was shown only in the simulation.

**Cause.** The leader took a member that shuts down, and whose reported step is saved, for paused at that step, and let it exit. But a worker pauses only at a snapshot that it reaches after the signal. In the first step of a generation, or in a step during which the previous one is saved, it computes on. If that step completed before the exit, the job reported it and never saved it.

**Fix.** The run's report has `is_step_in_progress`, which is false only at a pause. While it is true and all members train, the shutdown waits for the next checkpoint, as it does at any other step.

| Rejected | Why |
|---|---|
| Compare the step with `begun_checkpoint_step` | It covers only the first step of a generation |
| The worker announces its shutdown after the step | A step that waits for a lost peer would hold it until `--shutdown-timeout` |
| Wait while other members still restore | No step can complete then, and a slow link would delay the exit by minutes |

**Cost.** Such a shutdown takes up to two steps and a checkpoint, like every other. The report has one more field.

**Tests.** `ShutdownWaitsForTheStepInProgressAfterASavedStep` and `AStepIsInProgressUntilAShutdownPausesTheRun`. A simulation of 24 seeds with a checkpoint at every step and eight stops each passed without the fix, so it was not kept.

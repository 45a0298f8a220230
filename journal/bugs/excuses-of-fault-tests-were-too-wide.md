# Excuses of the fault tests were wider than their reasons

**Found** by an independent review of the changed tests.

| Check | Before | Now |
|---|---|---|
| `PlannedStopsCostNoStep` | A SIGTERM on the last machine excused every later lost step, in 27 of 300 seeds | It excuses each job's steps up to the generation of its next progress reply |
| Faults of racks | The first error that named a missing voter ended the wait for saves, any number of times. A healthy restart shows that error for 30 s | The error must still show after 60 s. More such outages than one plus a quarter of the faults are a violation |
| The workload `denoised` | No scenario ran it. Its dropout of 0.4 and cut of 6.7% were also at the limit above which rows are denoised | `suite` has the scenario `denoised`, with a dropout of 0.6 |
| A cluster that looks new | Simulated coordinators could always bootstrap. A job that vanished from empty nodes ended its seed without a violation, and a fault was skipped if it would cause that | The permission ends with the first submission. The excuse and the skip are gone, and `LossOfEveryCopyOfTheMetadataIsReported` requires the refusal |

The excuse for racks and its tests were deleted when [that outage](no-leader-while-a-coordinator-catches-up.md) was fixed.

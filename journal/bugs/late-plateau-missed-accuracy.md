# A plateau or a steep rise after the start cost up to 44 points

**Found by** the accuracy matrix, and a search among narrow jobs: one ended 10.7 points behind after a plateau, and another 2 behind during a steep rise.

**Symptom.** Of 622 further default jobs, 412 used stale rows and 36 missed at some last step, by up to 15.5. A graph built for the purpose was worse. Its easy label bits are learned one after another until step 200, and its parity bit hundreds of steps later. Of 192 jobs on four such graphs, 167 used stale rows and 50 missed, by up to 44 points. The matrix now has one of them, `plateau-after-start`.

**Cause.** Any deviation shifts the step that leaves a plateau, and can change the minimum. The reference does the same on another worker count, so only its own bits are safe. The start cannot see a later plateau, and [reacting once it shows](plateau-after-early-end.md) is too late.

**Fix.** Stale steps are now [speculative](../../docs/design/exchange.md#the-speculative-period) for two start lengths. The job keeps the state from before them, and repeats them with fresh rows if its loss levels off or spikes, or if it ends among them. So a default job of fewer than 384 steps returns the bits of its reference, and so does one that reaches a plateau by about step 320.

A slow job can branch without ever levelling off: one whose loss fell by 16, 15, 13, 12, 6, 5, 5 and 4% per 32 steps ended 9.1 behind. Such jobs differ from the main job at the end of the start, so the evidence there is stricter too:

| At step 128 | Decrease per 32 steps | Share of the loss at step 10 |
|---|---|---|
| The main job, on 500,000 to 5 million nodes | 35 to 52% | 24 to 35% |
| The 12 slow jobs that missed for more than a few steps | 6 to 28% | 37 to 71% |
| The limits | 25% instead of 6% | 40% |

Each limit alone would admit one or two of the 12. Both together admit most jobs on the new graphs, which therefore need the rollback.

With new seeds on those four graphs and on five others, 238 of 320 jobs used stale rows, and 173 rolled back. The worst gap from step 384 to 640 was -0.17.

**Tried and rejected.**

- *Measuring the error of the stale gradient,* with a fresh pass beside each stale one. It is about 45% in the main job, which loses nothing, and 3 to 10% in the job that ended 10.7 behind.
- *A rollback at every alarm.* The main job with `--staleness 4` or 64 then became synchronous in 4 of 4 runs, and the rule for the result already covers [the dip after an alarm](dip-after-an-alarm.md).
- *Intervals of 32 steps, with a limit that falls from 12.5 to 2.8%.* The first stale steps after a fresh period raise a loss with dropout by 3.5%, which looked like a plateau in 5 of 9 such runs. The matrix on the seeds from 90001 had no miss with it, but one main job with default settings rolled back at step 384. Plateaus fall by under 2% in 64 steps and the main job by 10%, so the limit is now 4% in 64 steps, on the loss's baseline.
- *Keeping a short job synchronous from the outset,* which would be faster, and *spreading the repeated passes over the remaining steps.* Both make the weights depend on `--steps`, so an extension would differ from a longer job. Neither was built.
- *A rollback when the loss accelerates again.* In the recorded runs, the miss began before the job's own acceleration.

**Cost.** The main job has the same digest and time as before. With 300 steps instead of 400, it takes 47 s instead of 29, which is more than the 31 to 38 s of `--staleness 0`. A rollback is one step of up to 256 passes, which a fault restarts. Fewer jobs become stale; [the guide](../../docs/guide/accuracy.md#the-matrix) counts them. The model state is 12 bytes per weight larger during the period, and a job that may enter it reserves 106 more.

**What remains.** A plateau that begins after the period is still not covered. It needs a loss that falls by 25% per quarter at the end of the start and keeps falling for two more start lengths. `plateau-after-speculation` has that, with two more easy bits of a tiny scale. Five of its 20 jobs in the matrix miss by 1.0 to 1.6 on the plateau, and among 72 wider jobs on two such graphs, the only one that kept its stale rows left its plateau late and was 40 points behind at step 1,220. `test_job_whose_plateau_begins_after_its_speculative_period_is_within_the_limit` is expected to fail.

Nothing short of the synchronous run tells a plateau from convergence, and a period without an end would roll back every job that converges. Not tried: ending the period only once the validation error is small. That would bound the gap, but deny stale rows to every task with a low attainable accuracy.

**Tests.** `test_job_that_reaches_a_plateau_with_stale_rows_returns_to_the_bits_of_its_reference`, `test_synchronous_result_is_replayed_and_its_extension_rolls_back`, `RollbackTest`, `SpeculationTest` and the promise checker's scenario `guard-rollback`. The two original jobs now stay synchronous from step 128, in `test_job_whose_plateau_begins_long_after_its_start_is_within_the_limit` and `test_job_that_ends_while_its_accuracy_rises_steeply_is_within_the_limit`.

# A plateau or a steep rise after the start cost up to 44 points

**Found by** the accuracy matrix, and a search among narrow jobs: one ended 10.7 points behind after a plateau, and another 2 behind during a steep rise.

**Symptom.** Of 622 further default jobs, 412 used stale rows and 36 missed at some last step, by up to 15.5. A graph built for the purpose was worse. Its easy label bits are learned one after another until step 200, and its parity bit hundreds of steps later. Of 192 jobs on four such graphs, 167 used stale rows and 50 missed, by up to 44 points. The matrix now has one of them, `plateau-after-start`.

**Cause.** Any deviation shifts the step that leaves a plateau, and can change the minimum. The reference does the same on another worker count, so only its own bits are safe. The start cannot see a later plateau, and [reacting once it shows](plateau-after-early-end.md) is too late.

**Fix.** Stale steps are now speculative for two start lengths. The job keeps the state from before them, and repeats them with fresh rows if its loss levels off or spikes, or if it ends among them. So a default job of fewer than 384 steps returns the bits of its reference, and so does one that reaches a plateau by about step 320.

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

**Cost.** The main job has the same digest and time as before. With 300 steps instead of 400, it takes 47 s instead of 29, which is more than the 31 to 38 s of `--staleness 0`. A rollback is one step of up to 256 passes, which a fault restarts. Fewer jobs become stale; the guide counts them. The model state is 12 bytes per weight larger during the period, and a job that may enter it reserves 106 more.

**A plateau after the period** was still not covered by that. It needs a loss that falls by 25% per quarter at the end of the start and keeps falling for two more start lengths. `plateau-after-speculation` has that, with two more easy bits of a tiny scale. Five of its 20 jobs in the matrix missed by 1.0 to 1.6 on the plateau, and among 72 wider jobs on two such graphs, the only one that kept its stale rows left its plateau late and was 40 points behind at step 1,220.

Nothing short of the synchronous run tells a plateau from convergence, and a period without an end would roll back every job that converges. But a job can lose only what it has yet to learn. So the period's last step now evaluates the model, and the job rolls back unless its validation error is at most 8%. That is a score and not a loss, so the loss's scale, sign and floor do not matter. On `plateau-after-speculation` the error is 50%: all 9 of the matrix's jobs that became stale roll back, 7 of them by this rule.

| Limit | Why not |
|---|---|
| 1%, which would prove the promise | The main job has 3.6 to 7.5% at step 383, on 64 graphs of 500,000 to 2 million nodes |
| 7%, the first guess | The main job would roll back with one generator seed of about 60, and eight more are within a point of it |
| A limit at the end of the start, which would waste no step | Not built. The main job is still learning quickly there, so the bound would be looser |

The limit's cost, in three alternating runs on 1 million nodes and 8 workers: a cosine job that reaches 90.8% rolls back, and takes 37.8, 38.9 and 37.6 s. Release 0.4.0 took 21.0, 21.2 and 23.5 s with stale rows, and `--staleness 0` takes 27.0, 26.1 and 27.4 s, with the same digest. Three other generator seeds gave 1.4 to 1.8 times the time of 0.4.0. The main job keeps its 271 stale steps, also on 2 million nodes, and has one more evaluation: 21.6, 22.9 and 21.3 s against 20.9, 20.6 and 21.0 s. On a noisier machine, it took 30.8, 22.5 and 29.3 s against 27.0, 21.4 and 21.4 s. A task with a low attainable score no longer gains from stale rows by default.

**What remains** is a plateau with an error below 8%. `rare-parity` has one: only 13% of its nodes have the parity bit. Of 120 jobs of 1,200 steps, 55 kept their stale steps and 8 missed, by up to 6.2 points. With 6% of the nodes, none of 19 missed. `test_job_on_a_late_plateau_with_a_small_validation_error_is_within_the_limit` is expected to fail. The matrix on the seeds from 120001 has one miss among 1,287 jobs, by 1.01 on that graph.

**Tests.** `test_job_whose_plateau_begins_after_its_speculative_period_has_the_bits_of_its_reference`, `test_job_that_reaches_a_plateau_with_stale_rows_returns_to_the_bits_of_its_reference`, `test_synchronous_result_is_replayed_and_its_extension_rolls_back`, `RollbackTest`, `SpeculationTest` and the promise checker's scenario `guard-rollback`. The two original jobs now stay synchronous from step 128, in `test_job_whose_plateau_begins_long_after_its_start_is_within_the_limit` and `test_job_that_ends_while_its_accuracy_rises_steeply_is_within_the_limit`.

# Short jobs, and jobs whose first updates overshoot, ended behind

**Superseded** by [default-modes](default-modes.md).

**Found by** the [accuracy matrix](accuracy-matrix.md) and the outside check of 0.2.0 (training).

**Symptom.** A job with a low cut that ended in its first tens of steps was up to 9 points behind. At rate 0.03 and width 128, jobs ended 1 to 2 points behind, and one seed of amazon-computers 40.

**Cause.** The first phase decides which minimum a model reaches and when it leaves its plateau. Stale rows changed it, and so did the guard's ramp. [Removing the ramp alone](bugs/training.md#the-initial-ramp-changed-jobs-that-did-not-overshoot) had failed with bf16 and rounded rows, which change it too.

**Fix.** Every job with the guard runs 1.28 / rate steps, and at least 128, as synchronous training: fresh, undamped and unaveraged. That length is the former [warm-up for a high cut](bugs/training.md#stale-rows-delayed-the-start-of-training-on-graphs-with-a-high-cut). The ramp, its measurement of the features and three rules for warm-ups are deleted.

Gaps in fp32 with 32-bit rows, as the worst final one and the worst at any tenth step, over 3 or 4 seeds:

| Job | Before | 32 synchronous steps | **128** | Synchronous on 2 workers |
|---|---|---|---|---|
| critical-bridges, dropout 0.1, 200 steps | -0.1, -2.1 | -0.3, -0.9 | -0.2, -0.2 | -0.1, -0.2 |
| keyword-links, width 128, rate 0.03, 150 steps | -1.8, -2.1 | -0.8, -1.3 | -0.6, -0.6 | -0.1, -0.3 |
| river-network, likewise, 250 steps | -2.5, -4.4 | 0.0, -3.3 | +0.6, -1.1 | +0.4, -2.2 |
| amazon-computers, 2 layers of width 32, rate 0.03 | 0.0, -9.5 | 0.0, -0.9 | 0.0, -0.5 | -0.7, -2.5 |

The [extrapolation](training-lag.md#extrapolating-the-model) covered a shift that arose on the plateau, and is deleted too. Without it, the worst step of two road-sensor graphs went from -0.1 to -0.2, and four other graphs showed no difference beyond noise.

**Not built: the same bits as `--staleness 0`.** That job orders its rows differently, so the sums are rounded differently, as between worker counts. This matters where training is chaotic. checkerboard with width 16 leaves a second plateau near step 400. Its synchronous runs on 1 to 16 workers differ there by up to 7.8 points, a job that is still in its synchronous start by 16.0, and the default job by 10.5. At step 800 the default job is 0.9 ahead.

**Cost.** A third of a default job's 400 steps exchange every row, and all of them at rates up to 0.003. The ramp also gained accuracy where synchronous training collapses: one of those amazon-computers seeds had 76% with it, and now has the synchronous run's 37%. `--warmup-steps 4` is the same ramp.

**Tests.** `SynchronousStartTest`, `FirstStepsTest`, `test_short_job_with_a_low_cut_is_within_the_limit` and `test_job_whose_first_updates_overshoot_is_within_the_limit`. Short test jobs set `--synchronous-steps` to 0 or 8, so that they have stale steps. The simulation requires both of the guard's switches, and the promise checker allows no damping during the start.

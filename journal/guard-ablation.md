# Which of the guard's rules still gain

**Superseded** by [default-modes](default-modes.md).

**Problem.** Most rules were added before the synchronous start and the exact first layer, each for one failure. Nobody had measured whether they still gain.

**Method.** Each row removes one rule and repeats the jobs that it can affect, with the same seeds, in fp32 with 32-bit rows and a start of 128 steps. *Worst* is the mean of each job's lowest gap at any fifth step from 100 on, by its weight average. A *miss* is a job for which that is below -1. A difference of one or two misses is weak evidence.

| Set | Jobs |
|---|---|
| default | The 103 jobs that used stale rows, of about 200 with hidden 16 to 64, 3 or 4 layers, GraphSAGE or GCN, S = 8 or 20, rates 0.01 and 0.03, dropout up to 0.1, and 400 or 1,000 steps |
| no start | 31 graphs with `--synchronous-steps 0` |
| fixed start | 48 jobs with `--synchronous-steps 128`, dropout 0.1 or 0.3, 2 to 4 layers and mostly high cuts |
| no guard | 14 jobs with `--guard off` and dropout 0.1 |

| Rule | Jobs | Worst: with, without | Misses | Fresh steps, % | Decision |
|---|---|---|---|---|---|
| Weight averaging | 103 default | -0.37, -0.66 | 1, 18 | 50, 50 | Keep |
| Its term for a fluctuating loss | 103 default | -0.37, -0.39 | 1, 3 | 50, 50 | Keep |
| Alarm on curvature | 62 default with an alarm | -0.48, -0.63 | 1, 13 | 63, 48 | Keep |
| Probation | The same | -0.48, -0.47 | 1, 4 | 63, 55 | Keep |
| Growth of the backoff | The same | -0.48, -0.48 | 1, 2 | 63, 58 | Keep; it bounds the alarms of jobs longer than these |
| Damping | 41 damped, default or no start | -0.56, -0.65 | 4, 7 | 51, 48 | Keep |
| Its noise margin | The same | -0.56, -0.71 | 4, 6 | 51, 49 | Keep |
| Floor of the loss scale | 52 default | -0.33, -0.24 | 0, 0 | 49, 65 | Keep |
| Delay compensation | 103 default | -0.37, -0.37 | 1, 2 | 50, 50 | |
| | 14 no guard | -0.85, -1.25 | 4, 5 | | Keep |
| Alarm on an initial update | 31 no start | -1.35, -1.54 | 5, 5 | 19, 18 | Keep |
| Alarm on a collapsing loss | 31 no start | -1.35, -1.50 | 5, 7 | 19, 18 | Keep |
| Allowance for a falling loss | 31 no start | -1.35, -1.38 | 5, 5 | 19, 22 | Keep; after an early end, it also saved 4 to 101 fresh steps in 4 of 22 jobs |
| The higher curvature limit of a fixed start | 31 no start | -1.35, -1.40 | 5, 7 | 19, 23 | Keep |
| Alarm on negative curvature | 34 default with dropout | It never fired | 0, 0 | 56, 56 | |
| | 48 fixed start | -0.55, -0.55 | 5, 5 | 64, 60 | **Deleted** |
| Removing dropout's bias from the compensation's input | 34 default with dropout | -0.37, -0.37 | 0, 0 | 56, 56 | |
| | 14 no guard | -0.85, -0.85 | 4, 3 | | **Deleted**, with its state |
| The floor in the alarm on a rising loss, for a fixed start | 8 of purchases | -0.55, -0.15 | 2, 0 | 39, 56 | **Deleted** |
| The same with dropout | 34 default with dropout | -0.37, -0.30 | 0, 0 | 56, 63 | Keep |

The last two rows close [the untested cases of a small, oscillating loss](oscillation-below-loss-floor.md). With a fixed start, the floor did cause misses. With dropout it did not: six of those jobs are purchases with dropout 0.002 and 0.02, whose other alarms made over 80% of the steps fresh.

**Wrong guess:** that the start had made most rules needless. Four rules act only before step 128 or with a fixed start, but they still gain there.

**Not ablated:** the decays and step counts that parameterize these rules, and the recovery of the backoff, which acts over thousands of steps. [A shorter start](early-end-of-start.md) shows what the rules of the start gain, and [denoised rows](denoised-rows.md) what the limit on dropout noise does.

## What each part gained when it was added

These precede the synchronous start. Later, `--guard off` made 51 of 60 jobs on high cuts miss, by up to 53 points.

| Part | Gain by itself |
|---|---|
| Exchanging cut edges at all | 27 points on road-sensor-1m, against `training_accuracy --ignore-cut-edges` |
| [Staggering](staleness-schedule.md) | 4 points on far-signal, and 8 to 14 at rate 0.03 |
| The drift predictor | 20 points on far-signal, and 13 on far-signal-half |
| [Delay compensation](oscillation.md) | Over 2 points at road-sensor's worst step without the guard |
| [Fresh periods, damping and averaging](accuracy-policy.md) together | 12 points on far-signal with 4 layers |
| [Damping of loss spikes](loss-spikes.md) | 6.6 points on amazon-computers without a synchronous start |
| Start-up passes | 7 points on highcut-small with dropout 0.3, ten cache rebuilds and the guard off |

# Loss spikes

**Superseded** by [default-modes](default-modes.md).

## Problem

At default settings amazon-computers ended 3.7 ± 2.6 points behind its synchronous twin over 30 seeds, with a median of +0.1. Eight seeds were 11 to 35 points behind and three 15 to 20 ahead. highcut-small with 4 layers was as erratic.

Per-step logs show the same event in every mode. The loss falls while the gradient's norm oscillates, then grows twentyfold within about five steps, and needs 50 to 100 steps to come back. That is full-batch Adam at its edge of stability: training sharpens the loss until the step size no longer fits. It happens with `--staleness 0` and with the guard off. Any change of rounding moves it to another step, so the final accuracy of a pair of jobs is two independent draws. The guard could make it worse: one seed switched to fresh rows inside its spike and ended at a loss of 1.0, against 0.25 with the guard off.

More seeds could only have told whether the draws are fair. A user has one run, so the job itself must not collapse.

## Options

Each scales the learning rate of an update by a factor. The rise is that of the step's training loss over a baseline, relative to the guard's loss scale. Figures are validation accuracy in percent over 12 seeds, or 6 where marked, as the mean at step 400 and the mean of each run's worst evaluation from step 210 on. amazon-computers had 8 partitions here, highcut-small had 16, hidden 32 and 4 layers, and the synchronous runs had one.

| Variant | amazon: final | worst | mean factor | highcut-small: final | worst | mean factor |
|---|---|---|---|---|---|---|
| Synchronous | 88.7 | 62.8 | 1 | 82.7 | 68.2 | 1 |
| No damping | 87.9 | 78.6 | 1 | 77.7 | 72.7 | 1 |
| No damping, guard off | 88.3 | 59.2 | 1 | 77.3 | 74.4 | 1 |
| 3% / rise, for this step only (6) | 61.6 | 37.7 | 0.88 | 82.3 | 61.7 | 0.92 |
| From the preconditioned gradient norm, for this step only (6) | 76.7 | 52.3 | 0.95 | 82.0 | 68.6 | 0.94 |
| The same with a third of the limit, recovering over 32 steps (6) | 88.9 | 88.0 | 0.74 | 81.2 | 80.5 | 0.74 |
| Halved at each rise of 3%, recovering over 64 steps (6) | 89.2 | 86.5 | 0.76 | 81.6 | 79.8 | 0.83 |
| The same at 10% | 87.4 | 83.6 | 0.89 | 81.1 | 79.0 | 0.91 |
| 3% / rise, recovering over 64 steps | 88.9 | 86.9 | 0.86 | 81.6 | 80.1 | 0.89 |
| 10% / rise, over 64 steps | 89.3 | 86.4 | 0.94 | 81.1 | 79.2 | 0.93 |
| 10% / rise, over 24 steps | 88.6 | 83.1 | 0.96 | 81.5 | 77.3 | 0.96 |
| **3% / rise, over 24 steps** | 89.3 | 87.1 | 0.93 | 81.8 | 77.9 | 0.89 |
| 3% / rise over 64 steps, stale throughout | 88.9 | 87.2 | 0.87 | 80.1 | 78.0 | 0.78 |
| 3% / rise over 64 steps, synchronous | 89.2 | 87.0 | 0.84 | 82.0 | 80.4 | 0.86 |

The chosen variant has the best final accuracy among those that prevent a collapse, and shares its limit with the guard's alarm. Its neighbors in the table are within their noise of it, about 0.4 points.

- **Wrong guess: a factor without state would do.** It would have been immune to dropout noise, and it was far worse than nothing. The likely cause is that it keeps the job alive while the loss sharpens further, and then restores the full rate at once.
- **Damping is not free.** Mild spikes flatten the loss and help highcut-small to generalize. Synchronous runs that end outside a spike reach 82.7, damped synchronous runs 82.0, and damped default runs 81.8. So staleness accounts for only 0.2 of that gap.
- **Damping does not replace the switch to fresh rows.** Stale throughout, highcut-small loses 1.5 points more.
- An earlier attempt [lowered the rate once after each switch](guard.md#the-way-back), and only postponed the spike. The factor has to answer to the loss in every step.

Not built: a lower rate over a job's last steps, which is a schedule that the user did not ask for and makes an extended job differ from a longer one; and rolling a spike back, which needs steps that are computed but held back from the history.

## Dropout noise

The first version took the noise of dropout masks for spikes. That did not show on classifiers, whose loss scale has a floor, but regressions with dropout had 53 to 89% of their steps damped. supply-tiers with 4 layers, dropout 0.3, rate 0.03 and S = 20 ended 1.4 ± 0.8 points behind. Its validation RMSE over 10 seeds was 2.45 in synchronous training, 2.50 without damping, 2.54 with it, and 2.52 once a rise had to exceed the measured noise. That margin applies only with dropout, because a loss without it has no noise.

## Result

amazon-computers at 64 partitions, 30 seeds: +2.9 ± 1.2, with a median of 0.0 and a worst seed of -1.8. The mean is positive because three twins end inside a spike. Each run's best evaluation leaves that luck out, and there the default job has 89.6 against 89.8.

The main job's graph has no damped step, so its weights are unchanged. `--staleness 0` stays plain Adam, because it is the reference that PyTorch reproduces.

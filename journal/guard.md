# The guard

## Problem

Stale exchange matches synchronous training on road-like graphs and loses 3 to 50 points on some others. The guard must notice that on a graph it has never seen, from computed values alone. On the main job it may cost 8% of the time. At 400 Mbit/s a fresh 4-bit step there is estimated at 2.3 stale steps, so 8% buys about 16 fresh steps in all.

Figures are final validation accuracy minus the synchronous run's, in points, at hidden 32 and 400 steps unless stated. [Accuracy](../docs/accuracy.md) describes the graphs.

## Which direction does the damage

In an early prototype, one direction was made fresh and the other left stale (2 seeds):

| Graph | Both stale | Fresh embeddings | Fresh gradients |
|---|---|---|---|
| far-signal, rate 0.03 | -27.6 | -4.6 | +0.7 |
| far-signal, dropout 0.2 | -13.2 | -2.7 | -1.1 |
| far-signal, 150 steps | -4.6 | -5.7 | -1.1 |

Stale gradients do most of it. The loss curves of failing runs oscillate with a period of 10 to 20 steps, or burst, as a feedback loop with a delay does. So the error of cached embeddings is the wrong alarm: it is 25% on the main job with dropout 0.1, which loses nothing, and 9% on far-signal.

## Signals

| Signal | Result |
|---|---|
| Paired trial: run fresh and stale steps from one state and compare the exact training loss | Separates far-signal (8 steps from step 24: +11%) from road-small (+0.1%). But leaving stale mode is itself a shock. Mixed ages damp Adam's step-to-step oscillation, and when they stop, the loss jumps: on highcut-small the *fresh* branch was 8 to 130% worse from step 96 on. A trial can therefore pass for the wrong reason, and it sees nothing between trials. |
| Predicted minus actual decrease of the loss, from gradient times update | Free, and large in every failure. Mask noise makes it as large on the road graphs with dropout 0.1 (10% of the loss). Rejected. |
| Curvature across cut edges: the sum of (embedding movement x gradient movement) over refreshed slots | Free, smooth, and available in every step. Peaks, relative to the loss or to 0.5 if that is more: road-small 1.2%, highcut-small 2.3%, critical-bridges 3.8% with 1% of the edges cut, far-signal 20%, far-signal at S = 4 161%. Chosen. |
| Rise of the smoothed training loss | Free. Late, but it catches bursts that the curvature misses, and amazon-computers at step 2. Kept as a second limit. |

## Wrong guesses

- **Only positive curvature matters.** With dropout 0.5, far-signal-half peaked at 2.7% and still lost 24 points in one run. Its sum at the second point was -10 to -19%. A cached row carries the noise of an old mask, and the gradient returned for it belongs to that mask, so the optimizer never sees how the noise raises the loss. The noise enters the two movements with opposite signs, and the negative sum measures it. A limit of -6% turned -7.7 into -0.9 (far-signal, dropout 0.5, 200 steps). The main job reaches -2.6%.
- **One limit fits every dropout rate.** At 150 steps and dropout 0.5 the switch came at step 55 to 76, and the job ended at -5.5. Scaling the limits by 1 - dropout moved it to step 43, and gave -1.8. That cell is still a miss.
- **The limit should be relative to the loss.** As a classifier overfits, its loss approaches zero and every ratio explodes (critical-bridges at rate 0.03: over 100%, with no loss of accuracy). The scale now has a floor of a third of log(classes).
- **The sample needs no test.** The first version extrapolated from the copy of the sample instead of from the slots, and read up to 15 times too low. It showed only because the figures disagreed with the prototype's. `CurvatureProbeTest` now checks a sum that is known in closed form.
- **A fresh job needs 8 bits.** On 14 cases, 8 bits gained nothing beyond noise over 4. At dropout 0.5, 4-bit fresh exchange is 0.2 to 0.7 behind after 150 steps.

## The two guards side by side

The paired trial is `X_trial_steps=16` in commit fbcc298. At steps 8, 40 and 136 it runs both branches, keeps the better one, and stays fresh once the stale one's exact training loss is 2% higher. Three seeds; the share of fresh steps is in parentheses.

| Case | No guard | Curvature | Paired trial | Steps that the trials discard |
|---|---|---|---|---|
| far-signal | -0.4 | +0.1 (93%) | +0.2 (98%) | 16 |
| far-signal, rate 0.03 | -3.7 | 0.0 (95%) | -0.4 (98%) | 16 |
| far-signal, dropout 0.5 | -4.1 | 0.0 (90%) | -1.3 (60%) | 37 |
| far-signal-half, dropout 0.5 | -11.3 | +0.1 (89%) | -11.3 (0%) | 48 |
| far-signal, rate 0.003, 150 steps | -4.2 | 0.0 (51%) | -0.8 (10%) | 48 |
| far-signal, dropout 0.5, 150 steps | -10.3 | -1.8 (73%) | -4.3 (50%) | 37 |
| highcut-small | -0.2 | -0.2 (0%) | -0.2 (0%) | 48 |

The curvature guard is as accurate or better, and discards no step in these jobs. The paired trial's 48 fresh steps would be three times the main job's allowance. The limits of the curvature guard were tuned on these cases, and those of the paired trial were not.

## The way back

Curvature measured in fresh mode says little, because fresh training barely moves along the sharp directions. So the way back is a trial of stale steps that are thrown away, which cannot harm the weights and usually fails within 3 to 8 steps. Over 2,000 steps far-signal ran 3 trials of 14 steps in all and stayed fresh (-0.4). critical-bridges at rate 0.03 went fresh at step 44, returned at step 292 and ended at 0.0.

Some instabilities need more than 100 stale steps to appear, which no affordable trial covers. A job that has needed fresh exchange therefore also ends with it.

## Left open

- The guard is conservative. It goes fresh for most of a job on 10 of 17 graphs at default settings, several of which would have been within a point. On highcut it fired in 2 of 3 seeds, each time barely (4.1% against 4%, and 3.3% against 3%). The limits were not retuned after the matrix had started.
- A job of under 650 steps never returns to stale.
- A middle mode with stale embeddings and fresh gradients would halve the bytes of a guarded job. The first table suggests that it is accurate without strong dropout. It was not built.

# The guard

**Superseded** by [accuracy-policy](accuracy-policy.md).

This entry describes release 0.1.0. [accuracy-policy.md](accuracy-policy.md) continues it.

## Problem

Stale exchange matches synchronous training on road-like graphs and loses 3 to 50 points on some others. The guard must notice that on a graph it has never seen, from computed values alone. On the main job it may cost 8% of the time. At 400 Mbit/s a fresh 4-bit step there is estimated at 2.3 stale steps, so 8% buys about 16 fresh steps in all.

Figures are final validation accuracy minus the synchronous run's, in points, at hidden 32 and 400 steps unless stated. [The matrix](accuracy-matrix.md#the-graphs) describes the graphs.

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

The curvature guard here is its first version, before the changes under [False alarms](#false-alarms). The paired trial is `X_trial_steps=16` in commit fbcc298. At steps 8, 40 and 136 it runs both branches, keeps the better one, and stays fresh once the stale one's exact training loss is 2% higher. Three seeds; the share of fresh steps is in parentheses.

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

## False alarms

The first version kept 110 of 114 cells within a point, but ran 10 of 17 graphs mostly fresh, and the wide shape from step 2 on. With the guard off, only far-signal was clearly behind at default settings (-5.5). There were two kinds of false alarm.

**The first update.** Adam's first step moves every weight by the full rate. With 256 features and hidden 256 the loss goes 2.78, 4.54, 2.96, 2.77 in synchronous training, and 2.78, 4.43, 2.98, 2.78 in stale training. The rise now counts from step 8 on.

**A quickly falling loss.** The curvature over a window is the second-order term of the loss's change, and reaches twice its decrease before anything overshoots. Replaying logged runs gave the step of the first alarm, for 3 seeds:

| Graph | Gap without guard | Fixed limit | Plus twice the decrease |
|---|---|---|---|
| purchases | -0.3 | 10, 10, 10 | none |
| highcut | -0.7 | 23, none, 19 | none |
| cora | +3.6 | 8, 7, 8 | none |
| river-network | -0.5 | 14, 15, 16 | 200, none, 237 |
| amazon-computers | -0.5 | 10, 10, 10 | 221, 207, 199 |
| far-signal | -5.5 | 19, 20, 24 | 38, 37, 41 |

A constant allowance let far-signal-half at rate 0.003 end its 150 steps 1.0 behind. Fading it out by step 128 gave +0.2.

## The alarm that was not all false

The conclusion that the first steps may be stale rested on GraphSAGE without dropout, and was wrong twice. Validation accuracy in percent:

| Job | Step | Stale from step 1 | 8 fresh steps first | Fresh or synchronous |
|---|---|---|---|---|
| 1 million nodes, 256 features, hidden 256, dropout 0.1 | 20 | 10.0 | 14.0 | 13.9 |
| GIN without normalization, 200,000 nodes, seed 4 | 100 | 7.1 | 50.8 | 51.0 |
| The same, seed 5 | 100 | 48.6 | 60.2 | 60.4 |

In both the loss jumps in the first update (2.8 to 5.3, and 8.6 to 3.7). The likely cause is that gradients of those steps, repeated from the caches, deactivate units. No alarm followed, because the loss of such a model is smooth and its curvature small. The same wide model on 100,000 nodes had shown nothing, so a smaller graph was no proxy here.

There are now two rules. Where rate times fan-in exceeds 1, the schedule starts with 8 fresh steps, which needs no trial. Any other job goes fresh if its first update changes the loss by more than 15%; the three GIN seeds tried then reach 54.0, 60.7 and 62.6 at step 100, against 51.0, 60.4 and 63.1. Eight fresh steps for every job would be simpler, and were estimated at 4% of the main job.

## A loss that collapses

The matrix had changed one setting at a time, on six graphs. Drawing all settings at random on every graph found a bias that it had missed: cora with 4 layers, hidden 32 and rate 0.03. Its first 30 seeds gave -0.9 ± 1.0 and, after a change of rounding, -1.6 ± 0.8, which looked like noise. Eighty seeds of 120 steps did not:

| Variant | Gap | Fresh steps |
|---|---|---|
| The guard as it was | -2.3 ± 0.5 | 16 |
| Guard off | -3.0 ± 0.5 | 9 |
| Always fresh, 4 bits | -0.7 ± 0.5 | 120 |
| Fresh once the loss collapses | -0.1 ± 0.4 | 41 |

This model fits its training nodes within about 20 steps. The likely cause is that the caches then repeat gradients that have vanished, and push it further into overfitting. The floor of the loss scale and the allowance for a falling loss both hid that, and both had been added against [false alarms](#false-alarms). The job now goes fresh if its smoothed loss falls a third below its window average in the first 32 steps. Only that one limit was tried. It fires in 23 of 202 cells, mostly at S = 20 and on regressions, for about 35 fresh steps, and not on the main job or its wide variant.

The same search found payments with dropout 0.1, rate 0.003 and 150 steps at -1.0 ± 0.1. fp32, 32-bit rows and a tighter limit on negative curvature change nothing, S = 4 gives -0.6, no correction -1.3, and fresh rows -0.1. Its curvature stays within 0.1%. No signal for it was found.

## Strong dropout

far-signal with dropout 0.5 and 150 steps, 6 to 10 seeds. No signal stands out before step 40, when the harm is done.

| Variant | Gap |
|---|---|
| The guard alone, switching at about step 48 | -3.1 |
| Fresh from step 28 | -1.1 |
| Always fresh, 4 bits | -0.6 |
| Always fresh, 8 bits | -0.1 |
| 32 fresh steps, then stale until the guard objects | -0.2 |

At rate 0.003 the last variant, with 112 fresh steps, still lost 1.3 points in its 18 stale ones, against 0.2 for fresh rows. So the warm-up ends with a trial, like any fresh period. Dropout 0.3 needs none (0.0). The ten seeds also correct a guess above: at dropout 0.5, 8 bits do gain half a point.

## The way back

Curvature measured in fresh mode says little, because fresh training barely moves along the sharp directions. So the way back is a trial of stale steps that are thrown away, which cannot harm the weights.

The first version waited 200 steps, compared the trial's loss with 48 fresh steps, and ended every job that had gone fresh with 200 fresh steps. Jobs under 650 steps never returned, and the schedule depended on `--steps`, so an extended job got other weights than a longer one. Now a passed trial returns at once. The job then repeats the trial's steps bit for bit, which is worth more than a comparison that ends 48 steps later.

The price is that a job can end shortly after an alarm. On highcut-small with 4 layers, a switch to fresh is often followed by a loss spike: mixed ages damp Adam's fastest oscillation, and the weights have become too sharp for fresh steps. **Lowering the learning rate after the switch did not help.** With a factor that rises from 0.25 or 0.5 to 1 over 32 or 64 steps, the spikes came at the end of the ramp instead, and the mean gap over all evaluations from step 125 on was +0.6, 0.0 and -0.2, against +0.9 without (4 seeds). Synchronous runs of that cell spike too.

## How many seeds

road-small at hidden 256 gave -1.2 ± 0.7 over three seeds. The matrix then began to give ten seeds to every cell within two standard errors of the limit, on either side of it. That cell became -0.3 ± 0.5. The same rule turned two passing combinations into misses: payments, and supply-tiers, which led to the [noise margin](loss-spikes.md#dropout-noise) of the damping.

## Left open

- The limit on negative curvature cannot tell far-signal-half with dropout 0.5 (-7.1 without guard) from purchases (+0.5) or river-network (+0.2); they reach about -16%, -19% and -10%. Jobs with dropout and a high cut therefore run fresh more than they need to.
- A stale job can oscillate within the limits, and far-signal at hidden 256 ends only just within a point. highcut and river-network end 0.8 and 0.9 behind at default settings, where the first version's fresh steps gave 0.0 and +0.4.
- The rules for the first steps were each added after a failure, so another kind of bad start may exist.
- Fresh steps that the guard forces do not overlap with interior rows. Ordering all boundary rows first, as `--staleness 0` does, cost stale steps 0, 3 and 11% more CPU time in three pairs of concurrent runs. Commit 88a2764 orders them within blocks of 1,024 rows and lets fresh passes defer the interior tiles. It passes the unit tests and changed the stale step by -4 to +7% (mean +1.4%, six pairs on a loaded host). Its gain on a capped network was not measured, so it is not in the product.
- The two cells with loss spikes were extended to the 30 seeds that the matrix allows. amazon-computers went from -6.6 ± 5.9 (10 seeds) to -3.7 ± 2.6, and highcut-small with 4 layers from -1.9 ± 3.5 (14 seeds) to -0.1 ± 1.7. [Damping the spikes](loss-spikes.md) settled both.

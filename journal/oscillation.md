# Why stale training oscillated

## Problem

In release 0.1.0 the main job could end 1.8 points behind its synchronous run. Its loss oscillated with a period of about 7 steps and a growing amplitude, and the result depended on the phase at the last step. The guard reacted only after the amplitude had cost a point. road-sensor with 200,000 nodes (generator seed 9173, `--seed 2`, 16 partitions) shows the same from step 450 on.

## Cause

While its second moments are steady, Adam is the heavy-ball method with momentum b = 0.9. Take one direction of curvature h through local edges and r h through cut edges. The cut part's gradient is the mean over the ages 1 to S, a filter D(z), so the modes satisfy

    (z - 1)(1 - b / z) + k h (1 + r D(z)) = 0

for Adam's effective rate k. On the unit circle at frequency w, momentum contributes the friction (1 - b) sin w. The imaginary part of D has the opposite sign, and is largest near a period of 2S. To first order in r, it wins there when

    r > S (1 - b) / (1 + b) = S / 19

That accounts for what had been seen:

- The weights oscillate with a period a little under 2S, and the loss, their square, with about 7 steps.
- It starts late, because training must first sharpen some direction until its own period is in that band.
- 10% cut edges suffice, because r belongs to one direction, not to the graph. Most of road-sensor's sensor links are cut.
- A smaller S is less stable, and so is a quorum, whose late partitions send at shorter periods.

`WeightUpdaterTest` reproduces it with one weight. We did not measure r in a real model.

## Options

The missing part of the gradient is the cut curvature times the weights' movement since the rows were sent. The same movement has changed the local gradient, so the missing part can be estimated in weight space: add a gain times the difference between this step's value and its recent average. That costs one pass over the weights and none over cached rows. A regression per cached gradient row, like that of the embeddings, would need another matrix product per boundary row, and was not built.

Final accuracy minus the synchronous run's, in points, with a constant gain, no guard, hidden 32 and two seeds. far-signal has 200 steps.

| Filter on the gradient | far-signal | S = 5 | 4 layers | dropout 0.2 | highcut-small, S = 5, dropout 0.1 | purchases, 4 layers |
|---|---|---|---|---|---|---|
| None | -2.4 | -1.6 | -30.7 | -2.5 | -11.6 | -2.6 |
| Gain 0.5, mean of S steps, not the last layer | -1.2 | -17.5 | -31.9 | -1.0 | -9.7 | +1.1 |
| Gain 0.5, exponential average, not the last layer | -1.2 | -7.5 | -29.9 | -0.3 | -6.7 | +0.3 |
| Gain 0.5, exponential, every layer | -1.2 | -0.3 | -5.9 | -0.8 | -0.9 | +0.9 |
| Gain 1, exponential | -1.0 | +0.2 | -4.6 | -0.1 | -0.8 | +0.5 |
| Gain 2, exponential | -0.3 | +0.4 | -1.5 | +0.6 | -0.8 | +0.7 |
| Gain 1, mean of S steps | -0.6 | +0.3 | -20.1 | -1.5 | -0.7 | +0.8 |
| Gain 1, the exact inverse of the delay, once per point | -0.6 | 0.0 | -1.9 | +0.2 | -0.9 | 0.0 |
| Gain 1, exponential, on the update instead | -1.0 | -0.4 | -10.5 | -5.0 | -1.0 | |

## Wrong guesses

- **The last layer needs no correction**, since no stale gradient reaches it. It takes part in the same mode.
- **Too much gain only adds damping.** A constant gain of 0.5 removed road-sensor's oscillation, but the job left its plateau at 70% later and was 2 points behind at step 200. Moving the filter behind Adam, so that it could not inflate the second moments, changed nothing.
- **The gain can follow the curvature.** That was right on road-sensor. Elsewhere a quickly falling loss has a high curvature too, and the gain then slowed stable jobs: the worst seed of highcut-small went from +0.2 to -1.5. Only curvature beyond twice the loss's decrease counts now.
- **A job can keep its gain over a fresh period.** The first passes after it are still almost fresh, and Adam is then at its limit for a period of 2, which the filter amplifies. heat-mesh's loss rose by 41% in three steps.
- **Curvature above zero is early enough.** Dropout adds about -2.5% of the loss scale, which hid the oscillation until the loss had risen by a third. That showed only on 2 million nodes, where a job under a quorum had 40 fresh steps. Measuring from the curvature's recent minimum cut its largest rise from 0.091 to 0.028, with no alarm. Doubling the gain's slope and limit gave 0.015; the limit alone gained nothing, so only the slope was kept.
- **The exported weights can be extrapolated** to make up for the delay. Three steps ahead gained nothing at the end, and doubled the worst gap during spikes.

With a gain that follows the overshoot, the filter on the update and the one on the gradient were equal over 35 cases of three seeds (8.7 and 8.6% of evaluations more than a point behind). The first was kept, because it leaves the optimizer's input and state alone. Halving the largest gain, a threefold slope or a tenfold decay changed no more than the noise.

## What each part gains

| Job | Without compensation | With |
|---|---|---|
| The road-sensor job above, worst step from 200 to 1,000 | over 2 points behind without the guard; -0.9 and two fresh periods with that of 0.1.0 | -0.2, no alarm |
| Six such graphs under an emulated quorum, 16 and 64 partitions: fresh steps | 12 and 16% | 0% |
| highcut-small, S = 5, dropout 0.1: fresh steps | 54% | 2% |

The averaging's gain is in [accuracy-policy.md](accuracy-policy.md#averaging). The whitened optimizer has little momentum and steps that alternate in sign, so it does not use the compensation.

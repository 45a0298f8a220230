# One accuracy policy

**Superseded** by [default-modes](default-modes.md).

**Partly superseded:** its rules for the quorum, and those that [guard-ablation](guard-ablation.md) deleted.

## Problem

[The guard](guard.md) and [the spike damper](loss-spikes.md) had grown to 26 constants in five files, with three warm-up mechanisms and two copies of the smoothed loss. Both assumed Adam and knew nothing of a quorum. The matrix judged means over seeds against undamped synchronous runs, which hid single bad runs and credited staleness with the damper's gain.

`AccuracyPolicy` now has all rules, and `AccuracyParameters` all constants. We had hoped to delete the rules for the first steps once the [oscillation](oscillation.md) was gone, but they were still needed, so there are no fewer constants.

Figures are points against the plain synchronous run, over three seeds. "Worst step" is each run's lowest gap from step 100 on, evaluated every 10 steps, as the mean over the seeds.

## Averaging

A fixed average of 8 steps lags by 3.5, and road-sensor gains up to half a point per step around step 120. So the rate follows the loss: the lag may cost a fixed part of the loss scale.

The first version shortened the average whenever the smoothed loss fell, which it also does while a spike decays. Allowing a lag in proportion to the loss's fluctuation moved the worst step of highcut-small with 4 layers from -7.5 to -1.1; the compensation's trigger changed in the same trial. Release 0.1.0 had -10.5. A synchronous run with the damping and a first version of the average was more than a point behind the plain one in 0.2% of its evaluations, so the lag costs little.

Slowing the average further while the loss is above its baseline gained 0.2 to 1.5 points in spikes that later changes removed, and is not in the product.

## Probation instead of trials

A passed trial computed 32 steps twice. A failed one protected the weights from steps that were within half the limits until the last. With the average hiding such a step, a job now simply returns, with half the limits.

| Variant, on 19 hard cases | Fresh steps | Evaluations over a point behind |
|---|---|---|
| Backoff times 3 | 44% | 8.8% |
| **Times 2** | 40% | 9.0% |
| Times 3, full limits on probation | 42% | 10.0% |

far-signal, with 75% cut edges, had 84% fresh steps and its trials in 0.1.0, and 57% and none with the chosen variant. Forced fresh steps still do not overlap their exchange with interior rows.

| Limit on negative curvature, on 15 cases with dropout | 6% | **9%** | 12% | 20% |
|---|---|---|---|---|
| Fresh steps | 68% | 61% | 56% | 54% |
| Worst step of far-signal-half, dropout 0.3 | -0.3 | -0.6 | -1.3 | -1.5 |

## The first updates

The checker's `unstable` workload trains GIN without normalization at rate 0.05. Its first updates overshoot, and rounding then decides whether it ends at 95 or 72%.

| First updates | That job: seeds of 30 over a point behind | far-signal-half at rate 0.03: worst step | road-small at rate 0.03: worst step, worst final |
|---|---|---|---|
| Full rate | 5 | -0.8 | -0.5, +0.2 |
| Damped once the loss has risen by 15% | 1 | +8.9 | -0.1, +0.2 |
| **Linear ramp over 4** | 0 | +19.4 | -4.8, +0.2 |
| Over 8 | 0 | +19.3 | -9.4, -1.8 |

With the ramp, `tests/promises run --workload unstable --seed 41` passed, with 62 faults and 52 jobs within a point. The ramp is not free: road-small leaves its plateau later. It therefore applies only where rate times fan-in exceeds 1.

Deleting the alarms for a first update that lowers the loss and for a collapsing loss made the worst step of supply-tiers -17.2 instead of -1.2. They stay, but an optimizer can declare that such a start is normal for it.

## The whitened optimizer

Without those two alarms it stays stale on road-sensor, and ends 80 steps 0.2 behind. On graphs with 87 to 94% cut edges it lost 1.7 to 4.8 points, most of it before any alarm. It now starts with 64 fresh steps if there are more halo rows than nodes. Only that threshold and length were tried.

## The quorum

With 16 to 20% late passes, Adam leaves road-sensor's plateau about three steps later than in lockstep. The lowest gap from step 100 to 200, over six graphs of 1 million nodes:

| | Lockstep | Quorum | First 16 steps in lockstep | 32 | 48 | 80 |
|---|---|---|---|---|---|---|
| 16 partitions | -0.9 | -2.7 | -2.7 | -1.9 | -1.6 | -1.1 |
| 64 partitions | -0.8 | -2.3 | -1.9 | -1.4 | -1.4 | -1.0 |

At step 200 every variant is within 0.3. The loss is about twice as large on 200,000 nodes, and was -0.2 and -1.6 on two graphs of 5 million. The likely cause is that the predictions' errors inflate Adam's second moments; we did not verify it. **Wrong guess:** that late passes break the cancellation of the partitions' int8 weight roundings. Up to 16 roundings within each partition gained nothing at 64 partitions.

A lockstep start that is long enough would slow every job. Only a job that ends during a steep rise is affected, so Adam jobs of fewer than 256 steps have no automatic quorum. That threshold fits this graph at rate 0.01. A longer job that ends in a steep rise can still be behind.

## Ten new seeds

The seeds for the final measurement found a miss in lockstep that the six above had not: four of ten were 1.4 to 1.9 points behind around step 110 on 16 partitions, and two on 64 and 1,000. With a quorum the worst was 4.4. Fresh int8 was within 0.4 and so was stale bf16, so neither precision nor staleness alone caused it. The cause was computing point 0 locally. Stale rows at point 0 happen to put this model about two points ahead there, which had covered the lag from point 1. With point 0 exchanged, the worst of the ten is -0.8, so Adam's first 256 lockstep steps now exchange it. Two errors cancel there, and these seeds are no longer independent of the design. It also has a cost: the 2-million-node job of generator seed 9176 is then 0.8 to 0.95 behind from step 175 to 350, and ends 0.46 behind instead of 0.17.

Both rules about step 256 were [later deleted](training-lag.md).

## Defaults from the model's shape

- Adam's rate is at most 0.768 / hidden, which gives the [0.003 that the wide variant needs](wide-variant.md) and leaves widths up to 76 alone. The feature count is left out, because it would give Cora's 1,433 sparse features a rate of 0.0005.
- GIN gets layer normalization (83.5 against 96.1% on road-sensor in 0.1.0), and a GCN regression a linear head (RMSE 2.30 against 1.33 on Chameleon). Both are written into the settings at submission, so stored jobs keep their meaning.

## The rules of release 0.2.0

A falling loss explains a curvature of twice its decrease over S steps, and dropout adds a steady negative part. Once there is more, each update adds a multiple of its difference from the recent updates, which cancels the oscillation. The multiple reaches 1 at an excess of 0.7% of the loss scale, and falls by 0.001 per step. The *loss scale* is the recent minimum of the smoothed training loss, and for a multiclass task at least a third of log(classes). `--correction off` turns this off together with the predictor.

| A stale job has an alarm when | Limit, relative to the loss scale |
|---|---|
| The curvature of a point, averaged over S steps, is too high | 4% x (1 - dropout), plus a part of what the falling loss explains. That part fades to zero at step 128, and at dropout 0.5 |
| It is too negative. This is the loss that dropout noise in stale rows causes, which stale gradients cannot reduce | -9% x (1 - dropout) |
| The smoothed training loss rises above its minimum, after the job's first 8 steps | 3%, plus a tenth of the share of late training nodes |
| One of the first 7 updates raises the loss, or Adam's first one lowers it | 15% of the smoothed loss |
| In Adam's first 32 steps, the smoothed loss falls far below its average over S steps. The caches would repeat gradients that have vanished | A third of that average |

An alarm suspends the quorum if a pass was late in the last 2S steps, and otherwise stale rows. A suspension lasts 32 steps, and ends at a multiple of S. Each further alarm doubles that, up to 6,400, and every 8 steps without one shorten it by one. A job that returns from fresh rows is on probation for 32 steps (at S = 8): it stays in lockstep, with half of the first three limits. No step is discarded.

| A job starts fresh if | Until the first multiple of S from step |
|---|---|
| It has `--initial-weights` | 1 |
| Its first updates overshoot: Adam's rate times the larger of `--hidden` and the feature count exceeds 1. Also a regression with the whitened optimizer | 8 |
| It has the guard and dropout above 0.3, where harm comes before it can be measured | 0.32 / Adam's rate, at most 128; 8 with the whitened optimizer |
| It has the guard, the whitened optimizer and more halo rows than nodes | 64 |

Full-batch Adam can become unstable late in a job, in any mode, and lose tens of points within five steps. When a step's training loss is more than 3% of the loss scale above its recent minimum, the guard multiplies the learning rate by 3% over that rise, at least by 0.05. The factor then grows by 1/24 per step, back to 1. With dropout, late passes or the whitened optimizer, a rise counts only beyond six times the loss's average increase per step.

This starts after update 9. Before it, an Adam job whose first updates overshoot has the factors 1/4, 1/2 and 3/4, without which rounding decides whether some models learn at all. A damped step has a `learning_rate_factor` in the history, and the summary counts them as `damped_step_count`. If many steps are damped, `--learning-rate` is too high.

The average spans up to 8 steps. It is shorter while the loss falls, so that the loss falls by at most 0.1% of its scale over the average's lag, plus three times its average increase per step.

## The detailed rules of 0.4.0

A stale job has an *alarm* when:

- A point's curvature is too high. A number for `--synchronous-steps` raises that limit from 0.7 to 4% of the loss.
- The smoothed training loss rises above its minimum. Without dropout, the limit is 3% of that loss, however small it is.
- One of the first updates changes the loss abruptly, or Adam's loss collapses, so that the caches would repeat gradients that have vanished.

There is at least 1 with `--initial-weights`, and there are at least 8 if the first updates overshoot.

With `auto`, the start ends early, after half or three quarters of its steps, if all of these hold then:

- No update after the first 8 has raised the training loss.
- The loss falls at a rate of at least 6% per quarter of the start.
- The validation loss is within 5% of the training loss, both without dropout.

With `auto`, three kinds of job stay synchronous to their end, after the decision `stays fresh`. A number N lifts these rules.

- **Unstable training.** An update of the start, after the first 8, raises the training loss by more than 3%. Such training amplifies any deviation, damping too.
- **A plateau.** At some step after the first quarter of the start, not counting `--warmup-steps`, the smoothed loss falls at a rate below 3% per quarter. Any deviation shifts the step at which a model leaves a plateau. A job that converges this early looks the same, and stays synchronous too. Overfitting can hide a plateau, so at the end of the start the limit is 20% if the validation loss rose over the last quarter. The guard measures that with up to three forward passes of its own, which are not in the history.
- **Much dropout across cut edges.** Stale rows carry the masks of earlier steps, and a few such steps can ruin a deep model. The rule applies above the limit on dropout noise, unless the job denoises its rows, its cut is at most 25%, and no update of its start after the first 8 has raised the loss.

A stale row carries the dropout masks of an earlier step. A job's *dropout noise* is its share of cut edges times p / (1 - p), for dropout p. The share is that of the whole graph or, if larger, that of the mean training node's edge weights. The limit is 4.5%: a cut of 40% at dropout 0.1, 10% at 0.3 and 4.5% at 0.5.

Above that limit, owners compute the rows that they send a second time, without the preceding layer's dropout. That lowers their error from about 45% to 3%. It applies to `sage`, `gcn` and `gin` with 3 layers, `--correction on` and no `--input-projection`.

The average spans up to 8 steps, and fewer while the loss falls, so that its lag costs little. A fluctuating loss lengthens it, but the noise of dropout does not while the smoothed loss is at its minimum.

Comparing the average with the optimizer's weights adds one exact forward pass to the job, and a second one if the latter are returned. It changes neither the history nor any state that an extension reads. `metrics` and `best_metric` of `status` describe the history, so an unaveraged result can be better than both. It is then also the export's best model. The export of an unfinished job has the average.

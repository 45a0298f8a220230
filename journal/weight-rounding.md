# Rounding the weights to bf16

**Superseded** by [int16](int16.md).

## Problem

On road-small at rate 0.003, the default job ended 1.2 points behind the synchronous one. Accuracy still climbs at step 400 there, and the job looked like one that staleness delays by a few steps. That explanation was wrong.

Figures are final validation accuracy minus the synchronous fp32 run's, in points, at hidden 32 with 16 partitions.

## Finding the cause

Nothing that changes staleness changed the gap:

| Variant | Seeds | Gap |
|---|---|---|
| Default | 3 | -1.2 |
| 24 fresh steps first | 3 | -1.3 |
| Fresh gradients | 3 | -1.3 |
| No drift correction | 3 | -1.0 |
| S = 4 | 2 | -1.3 |
| 32-bit rows | 2 | -1.3 |
| Every pass fresh, on the stale code path | 1 | -1.7 |

`--staleness 0` had hidden the cause, because it also selects fp32. Seed 0:

| Variant | Gap |
|---|---|
| Stale, fp32 | -0.3 |
| Synchronous, bf16 | -1.7 |
| Synchronous, fp32, with only the weights rounded to bf16 before each pass | -2.0 |

Rounding errors of activations differ from node to node and average out of the gradient. Those of the weights are the same for every node, so a larger graph does not help. They add the Hessian times the error to the gradient. The likely path from there, not measured by itself, is that this noise raises Adam's second moments and so shortens its steps.

## Options

| Option | Gap | Cost |
|---|---|---|
| Carry each weight's rounding error into the next step | -2.6 (seed 0, fp32 activations) | Worse, probably because it adds noise at the frequency at which Adam oscillates |
| Multiply by a high and a low bf16 part | Not built | Twice the forward products |
| Each partition rounds with another offset | +0.1 (3 seeds) | One pass over the weights per step |

The last was chosen. For each weight, the P partitions take P evenly spaced offsets, so the mean of their rounded values has 1 / P of the error, and the first-order errors of their gradients cancel in the all-reduce. A hash rotates the offsets from weight to weight, so that no partition rounds all weights in one direction. The offsets are constant in time and do not look like drift to the predictor.

With 4 partitions the gap is +0.2, and with 2 it is -0.5.

## Few partitions

One partition still rounded to nearest. Each partition of a small job now keeps several packed copies of the weights, so that the job has at least four roundings, and the copies take turns over 128 runs of rows. Eight seeds of the same case:

| Partitions | One copy each | At least four roundings |
|---|---|---|
| 1 | -1.6 | -0.2 |
| 2 | -0.5 | -0.1 |
| 3 | -0.3 | 0.0 |

With old and new sharing one core, a one-partition step took the same CPU time at hidden 32 (262,000 nodes) and 3 and 7% more at hidden 256 (65,000 nodes, two pairs). Making fp32 the default for one worker would have been simpler, and 1.8 times slower.

The rounding moved from the trainer to the packing of the weights. That also stopped it for the first layer over sparse features, whose product is fp32 and had been given rounded weights for nothing.

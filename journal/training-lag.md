# Why stale jobs were behind while accuracy rose fastest

## Problem

Around step 110, road-sensor gains 0.55 points per step, so a lag of two steps breaks the one-point limit. On ten graphs of 1 million nodes (generator seeds 4101 to 4110), lockstep jobs were up to 1.9 points behind there, and jobs with a quorum up to 4.4. Two special cases hid that: Adam [exchanged point 0 until step 256](first-layer-halo.md), and `--quorum auto` was lockstep for Adam jobs of fewer than 256 steps.

Figures are points against the plain synchronous run, with hidden 32, dropout 0.1, 16 partitions and point 0 computed locally. "Small" is the mean of five graphs of 250,000 nodes at step 120. An instrumented trainer ran a fresh exchange beside the stale one, so that a pass could read either, and Adam's two moments could each take the exact gradient.

## The quorum: settlement

| Variant, on the small graphs | Gap |
|---|---|
| Lockstep | +0.1 |
| Quorum | -2.3 |
| Without delay compensation; also without averaging | -2.3; -2.3 |
| The exact gradient in the second moment; in the first | -3.8; +0.7 |
| Settlements left out of the second moment; out of the first | -2.8; -1.1 |
| No settlement | -0.8 |
| A prediction from the partition's average deviation, at rate 1/2; 1/4 | -2.3; -3.1 |
| Settling 1/4 of the residual per update; 1/10 | -1.4; -1.0 |

A prediction's error is the first difference in time of a partition's deviation from the others. Settling it in the next update makes that a second difference, which is up to twice as large at periods of 2 to 4 steps. Full-batch Adam is at its stability limit at those periods. In one graph, the gradient's norm from step 30 to 60 was up to 26% above the synchronous run's, although the error itself would add under 6%, and the square roots of the second moments ended up to 6% higher.

**Wrong guess:** that the errors inflate the second moments directly. They do so through the oscillation that they excite in the weights. Neither fp32, 512 weight roundings nor 2,048 sample rows for the drift predictor closed the distance to lockstep (one graph each).

Each update now takes an eighth of the residual, and one without a late member in the group takes the rest. Every gradient still counts exactly once, and a checkpoint still holds no prediction. Not settling at all had lost 16 points in one run of the PyTorch model.

## Lockstep: scatter, not lag

The ten graphs' mean gap at step 110 was -0.3, about that of fresh int8 on the four worst. Single graphs were from 1.6 behind to 1.0 ahead.

| Variant, on the four worst graphs | Gap at step 110 |
|---|---|
| Stale | -1.5 |
| 16-bit rows | -1.3 |
| Fresh for the first 8 steps; the first 24 | -1.0; -1.3 |
| Fresh from step 24 on; from step 60 on | -0.6; -1.5 |
| Fresh embeddings only; fresh gradients only | -0.7; -0.7 |
| Fresh int8 | -0.3 |

So the shift arises on the plateau, long before it shows, from small biases in both directions of the exchange. With S = 4, two of these graphs were still 1.0 behind, so the delay is not the main part. Dropout probably is: a stale gradient belongs to other masks, and the drift predictor shrinks rows toward their mean where the masks' noise dominates (`--correction off` gained 0.7 on the small graphs). Restoring the first needs a pass over all reference rows in every step, and removing the second needs new checkpoint state and would leave graphs at -1.4. Neither was built. **This cause remains.**

## Extrapolating the model

A shift of up to four steps in either direction is covered if the model is taken four steps ahead along the average step. [An earlier trial](oscillation.md#wrong-guesses) did that in every step, and doubled the gap in spikes. It is now scaled by the share that also sets the averaging rate, which is near 1 only while the loss falls steadily. It costs one pass over the weights and no bytes, and no training pass reads the result.

| The ten graphs | Mean at step 110 | Worst of steps 100, 110, 120 and 130 |
|---|---|---|
| Lockstep | -0.3 | -1.6 |
| With point 0 exchanged | +1.8 | -0.2 |
| With extrapolation by 4.5 steps instead | +2.1 | +0.2 |
| Quorum | -2.2 | -4.1 |
| With gradual settlement | -0.8 | -2.4 |
| With extrapolation too | +1.6 | -0.0 |

This is a margin, not a gain from staleness. Neither synchronous reference extrapolates, and one that did would be as far ahead again; the rows without extrapolation are that comparison. It replaces the margin that stale rows at point 0 gave by accident, for twice the bytes. Both special cases are deleted.

## Adversarial timing

With measured and adversarial machine speeds, all 46 cells passed at step 400. Their earlier evaluations did not, on class-regions, a graph made for this test: the partitions on time say little about a class that only late ones own. The loss oscillated with a period of 18 steps, and the guard reacted after step 100, because late partitions measure no curvature.

| class-regions, dropout 0.1, the owners of a class three times slower; three seeds against the guarded synchronous run | Step 50 | 100 | 150 |
|---|---|---|---|
| Lockstep | -1.8 | -1.0 | -0.5 |
| Quorum, settled at once, without extrapolation | -8.3 | -4.2 | -2.4 |
| With gradual settlement and extrapolation | -8.8 | -5.3 | -1.9 |
| With an alarm on the prediction error, and a backoff of 32 | -6.4 | -2.7 | -1.7 |
| The same after 8; 32 first steps in lockstep | -4.4; -3.0 | -2.7; -2.3 | -1.4; -1.6 |
| **The alarm, with no return before step 150** | -6.0 | -2.1 | -0.9 |

The reduction has a second copy of the loss, which is settled like the gradient. Its difference from the predicted loss is a moving average of the prediction's error. Relative to the loss, it was at most 0.09% on road-sensor with 250,000 nodes, 0.31% on five other graphs, and 0.6 to 1.7% where late partitions owned classes. The limit is 0.5%, and the backoff at least 256 steps. Only 0.3% was also tried, and was no better at step 150.

Not built: a quorum of every class's training nodes. By estimate, some class of the main job would often exceed its late share by chance and delay the update.

The alarm does not see payments with every fourth partition always late. With dropout 0.1, that is 2.3 points behind at step 100 and 1.1 at step 150, against 1.2 and 0.5 in lockstep.

# Why stale jobs were behind while accuracy rose fastest

**Superseded** by [quorum-removal](quorum-removal.md) and [synchronous-start](synchronous-start.md).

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

With measured speeds, class-regions is 1.5 behind at step 150 instead of 2.2: the harm comes in the first 7 steps. The alarm does not see payments with every fourth partition always late. With dropout 0.1, that is 2.3 points behind at step 100 and 1.1 at step 150, against 1.2 and 0.5 in lockstep.

## Ten new seeds

Generator seeds 5201 to 5210 played no part in the design. Nine of them meet the limit in every job that ran. The worst gaps of seed 5205:

| | Before these changes, at every tenth step | After them, at every step |
|---|---|---|
| 16 partitions, lockstep | -1.1 | -0.1 |
| 64 partitions, lockstep | -0.9 | -1.1 |
| 16 partitions, quorum | -3.2, with 17% late passes | -2.6, with 22% |

Its fresh int8 job is 1.0 behind at step 110, so staleness is not the only cause. A longer extrapolation might have passed, and was not tried, because that would tune it on the test. A default job of under 256 steps now has a quorum, so it can be 2.6 behind on this graph where it was 1.1. That is the price of one rule for `--quorum auto`.

## The matrix

These cells ran with extrapolation and gradual settlement, before the alarm on prediction errors. The 43 without a timing have 3 seeds, although 7 of them are near enough to the limit to need 10. No other cell was repeated. With the alarm, 12 timing cells finished again without a miss, among them all of class-regions. Four others, on cora, amazon-computers and keyword-links, were near the limit and did not finish their 10 seeds. With the timing `labels`, few passes are late, because the quorum waits for its share of the training nodes.

| Graph | Settings | Seeds | Synchronous | Gap: mean, worst | Guarded gap: mean, worst | Fresh steps | Miss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| payments | none | 3 | 89.2 to 89.5 | +0.3, -0.2 | +0.3, -0.2 | 3% |  |
| heat-mesh | none | 3 | 84.9 to 88.9 | +1.3, -0.2 | +0.2, -0.7 | 81% |  |
| keyword-links | none | 3 | 55.3 to 57.5 | -0.1, -1.0 | +0.3, -1.0 | 10% |  |
| supply-tiers | none | 3 | 86.8 to 88.6 | +1.1, +0.4 | +0.7, +0.4 | 84% |  |
| far-signal | none | 3 | 66.9 to 68.1 | +0.1, -0.6 | +0.1, -0.6 | 57% |  |
| far-signal-half | none | 3 | 67.7 to 68.6 | +0.6, +0.1 | +0.7, +0.1 | 46% |  |
| highcut-small | none | 3 | 72.6 to 74.0 | +0.2, +0.0 | +0.2, +0.0 | 0% |  |
| far-signal | staleness 5 | 3 | 69.0 to 70.4 | +0.5, -0.1 | +0.3, -0.4 | 74% |  |
| river-network | staleness 5 | 3 | 70.4 to 71.8 | +0.4, +0.1 | +0.2, -0.2 | 10% |  |
| purchases | staleness 5 | 3 | 86.8 to 87.3 | +0.4, +0.4 | +0.4, +0.4 | 0% |  |
| highcut-small | staleness 5 | 3 | 76.7 to 77.8 | +0.6, +0.4 | +0.6, +0.3 | 9% |  |
| far-signal | staleness 7 | 3 | 69.0 to 70.4 | +0.4, -0.5 | +0.3, -0.9 | 63% |  |
| river-network | staleness 7 | 3 | 70.4 to 71.8 | +0.7, +0.0 | +0.5, +0.1 | 9% |  |
| purchases | staleness 7 | 3 | 86.8 to 87.3 | +0.1, -0.2 | +0.1, -0.2 | 0% |  |
| highcut-small | staleness 7 | 3 | 76.7 to 77.8 | -0.3, -0.6 | -0.3, -0.6 | 0% |  |
| far-signal | staleness 11 | 3 | 69.0 to 70.4 | +0.4, -0.0 | +0.2, -0.4 | 52% |  |
| river-network | staleness 11 | 3 | 70.4 to 71.8 | +0.0, -0.5 | -0.2, -0.7 | 9% |  |
| purchases | staleness 11 | 3 | 86.8 to 87.3 | +0.1, -0.5 | +0.2, -0.5 | 0% |  |
| highcut-small | staleness 11 | 3 | 76.7 to 77.8 | -0.4, -1.0 | -0.4, -1.0 | 0% |  |
| road-small | learning_rate 0.003 | 3 | 90.3 to 91.2 | +0.0, -0.2 | +0.1, -0.2 | 0% |  |
| far-signal | steps 150 | 3 | 70.9 to 71.5 | +0.6, +0.3 | +0.5, -0.0 | 54% |  |
| river-network | steps 150 | 3 | 72.3 to 72.8 | +0.1, -0.2 | +0.0, -0.2 | 10% |  |
| purchases | steps 150 | 3 | 87.2 to 87.6 | +0.2, -0.2 | +0.2, -0.2 | 1% |  |
| highcut-small | steps 150 | 3 | 77.6 to 78.8 | -0.1, -0.7 | -0.3, -0.8 | 1% |  |
| road-small | steps 150 | 3 | 80.0 to 83.6 | +2.0, +0.6 | +2.0, +0.6 | 1% |  |
| far-signal | staleness 5, dropout 0.1 | 3 | 70.7 to 71.0 | +0.6, +0.4 | +0.4, +0.2 | 82% |  |
| river-network | staleness 5, dropout 0.1 | 3 | 71.6 to 72.5 | +0.4, +0.1 | +0.1, -0.2 | 0% |  |
| purchases | staleness 5, dropout 0.1 | 3 | 88.5 to 89.6 | -0.0, -0.2 | -0.2, -0.4 | 54% |  |
| highcut-small | staleness 5, dropout 0.1 | 3 | 85.8 to 86.4 | +0.1, -0.1 | +0.0, -0.2 | 33% |  |
| far-signal | quorum 0.7, 16 partitions | 3 | 69.0 to 70.4 | +0.2, -0.6 | +0.0, -0.9 | 31% |  |
| far-signal | staleness 4, 16 partitions, 1 moves to 10 | 3 | 69.0 to 70.4 | +0.1, -0.6 | -0.1, -0.7 | 45% |  |
| far-signal | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 70.7 to 71.0 | +1.0, +0.6 | +0.8, +0.6 | 67% |  |
| river-network | quorum 0.7, 16 partitions | 3 | 70.4 to 71.8 | +0.2, -0.2 | +0.0, -0.5 | 9% |  |
| river-network | staleness 4, 16 partitions, 1 moves to 10 | 3 | 70.4 to 71.8 | +0.0, -0.1 | -0.2, -0.4 | 9% |  |
| river-network | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 71.6 to 72.5 | +0.3, -0.0 | +0.0, -0.3 | 10% |  |
| purchases | quorum 0.7, 16 partitions | 3 | 86.8 to 87.3 | -0.1, -0.2 | -0.1, -0.2 | 6% |  |
| purchases | staleness 4, 16 partitions, 1 moves to 10 | 3 | 86.8 to 87.3 | -0.2, -0.4 | -0.2, -0.4 | 0% |  |
| purchases | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 88.5 to 89.6 | -0.1, -0.4 | -0.2, -0.5 | 10% |  |
| highcut-small | quorum 0.7, 16 partitions | 3 | 76.7 to 77.8 | -0.1, -0.2 | -0.1, -0.2 | 0% |  |
| highcut-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 76.7 to 77.8 | -0.0, -0.3 | -0.0, -0.3 | 0% |  |
| highcut-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 85.8 to 86.4 | +0.1, -0.1 | +0.0, -0.1 | 57% |  |
| payments | layers 4, dropout 0.1, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 91.0 to 92.8 | -0.4, -1.1 | -0.4, -1.0 | 0% |  |
| payments | hidden 64, layers 3, dropout 0.1, learning_rate 0.003, steps 150, staleness 8, 32 partitions | 3 | 89.6 to 90.5 | -0.5, -0.8 | -0.7, -1.0 | 1% |  |
| class-regions | quorum 0.7, timing class, 16 partitions | 3 | 80.7 to 81.2 | -0.0, -0.7 | -0.1, -0.8 | 30% |  |
| cora | quorum 0.7, timing class, 16 partitions | 3 | 71.3 to 76.7 | +1.8, +0.9 | +0.7, +0.5 | 12% |  |
| amazon-computers | quorum 0.7, timing class, 16 partitions | 10 | 36.0 to 90.9 | +13.4, -0.2 | +0.4, -0.2 | 35% |  |
| class-regions | quorum 0.7, timing labels, 16 partitions | 3 | 80.7 to 81.2 | +0.2, +0.1 | +0.1, +0.0 | 28% |  |
| keyword-links | quorum 0.7, timing labels, 16 partitions | 3 | 54.6 to 55.3 | -0.2, -0.7 | +0.0, -0.2 | 18% |  |
| cora | quorum 0.7, timing labels, 16 partitions | 3 | 71.3 to 76.7 | +1.8, +0.9 | +0.7, +0.5 | 12% |  |
| heat-mesh | quorum 0.7, timing labels, 16 partitions | 3 | 87.7 to 89.0 | +0.6, +0.3 | +0.0, -0.1 | 59% |  |
| class-regions | quorum 0.7, timing fixed, 16 partitions | 3 | 80.7 to 81.2 | +0.7, +0.6 | +0.6, +0.5 | 21% |  |
| payments | quorum 0.7, timing fixed, 16 partitions | 3 | 90.2 to 90.5 | +0.7, +0.5 | +0.7, +0.5 | 15% |  |
| far-signal | quorum 0.7, timing fixed, 16 partitions | 10 | 68.3 to 70.4 | +1.2, -0.4 | +1.0, -0.8 | 28% |  |
| critical-bridges | quorum 0.7, timing fixed, 16 partitions | 3 | 99.4 to 99.6 | +0.1, -0.0 | +0.1, -0.0 | 0% |  |
| river-network | quorum 0.7, timing fixed, 16 partitions | 3 | 70.4 to 71.8 | +0.2, +0.0 | +0.0, -0.3 | 3% |  |
| purchases | quorum 0.7, timing fixed, 16 partitions | 3 | 86.8 to 87.3 | +0.4, -0.1 | +0.4, -0.1 | 0% |  |
| highcut-small | quorum 0.7, timing fixed, 16 partitions | 3 | 76.7 to 77.8 | +0.6, +0.3 | +0.6, +0.3 | 6% |  |
| road-small | quorum 0.7, timing fixed, 16 partitions | 3 | 94.1 to 95.0 | +0.2, +0.2 | +0.2, +0.2 | 0% |  |
| class-regions | quorum 0.7, timing measured, 16 partitions | 3 | 80.7 to 81.2 | +0.5, +0.3 | +0.4, +0.2 | 30% |  |
| payments | quorum 0.7, timing measured, 16 partitions | 3 | 90.2 to 90.5 | +0.4, -0.0 | +0.4, +0.0 | 20% |  |
| far-signal | quorum 0.7, timing measured, 16 partitions | 10 | 68.3 to 70.4 | +0.7, -0.9 | +0.6, -1.3 | 34% |  |
| critical-bridges | quorum 0.7, timing measured, 16 partitions | 3 | 99.4 to 99.6 | +0.0, -0.1 | -0.0, -0.1 | 0% |  |
| river-network | quorum 0.7, timing measured, 16 partitions | 3 | 70.4 to 71.8 | +0.3, +0.0 | +0.1, -0.3 | 6% |  |
| purchases | quorum 0.7, timing measured, 16 partitions | 3 | 86.8 to 87.3 | +0.0, -0.2 | +0.1, -0.2 | 0% |  |
| highcut-small | quorum 0.7, timing measured, 16 partitions | 3 | 76.7 to 77.8 | +0.2, +0.0 | +0.2, -0.0 | 3% |  |
| road-small | quorum 0.7, timing measured, 16 partitions | 3 | 94.1 to 95.0 | +0.3, +0.3 | +0.4, +0.3 | 0% |  |
| class-regions | dropout 0.1, quorum 0.7, timing class, 16 partitions | 3 | 84.1 to 84.4 | +0.0, -0.1 | -0.0, -0.1 | 40% |  |
| cora | dropout 0.1, quorum 0.7, timing class, 16 partitions | 10 | 68.1 to 78.1 | +0.6, -2.5 | +0.2, -2.3 | 15% |  |
| amazon-computers | dropout 0.1, quorum 0.7, timing class, 16 partitions | 3 | 89.8 to 92.0 | +1.2, +0.6 | +0.0, -0.4 | 46% |  |
| class-regions | dropout 0.1, quorum 0.7, timing labels, 16 partitions | 3 | 84.1 to 84.4 | -0.0, -0.2 | -0.1, -0.2 | 17% |  |
| keyword-links | dropout 0.1, quorum 0.7, timing labels, 16 partitions | 10 | 59.8 to 62.7 | +0.1, -1.5 | -0.0, -1.0 | 23% |  |
| cora | dropout 0.1, quorum 0.7, timing labels, 16 partitions | 10 | 68.1 to 78.1 | -0.1, -3.7 | -0.5, -3.5 | 15% |  |
| heat-mesh | dropout 0.1, quorum 0.7, timing labels, 16 partitions | 3 | 90.2 to 90.7 | -0.1, -0.5 | -0.1, -0.4 | 66% |  |
| class-regions | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 84.1 to 84.4 | -0.2, -0.3 | -0.3, -0.6 | 34% |  |
| payments | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 95.7 to 96.6 | -0.0, -0.3 | -0.5, -0.6 | 6% |  |
| far-signal | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 70.7 to 71.0 | +0.5, +0.1 | +0.4, -0.2 | 61% |  |
| critical-bridges | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 99.7 to 99.9 | +0.0, -0.0 | +0.0, -0.0 | 49% |  |
| river-network | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 71.6 to 72.5 | +0.5, +0.3 | +0.3, +0.0 | 0% |  |
| purchases | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 10 | 88.4 to 89.6 | -0.1, -1.2 | -0.2, -1.2 | 0% |  |
| highcut-small | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 85.8 to 86.4 | -0.0, -0.1 | -0.1, -0.2 | 0% |  |
| road-small | dropout 0.1, quorum 0.7, timing fixed, 16 partitions | 3 | 98.7 to 98.9 | +0.0, -0.1 | -0.0, -0.1 | 0% |  |
| class-regions | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 84.1 to 84.4 | -0.1, -0.5 | -0.2, -0.4 | 39% |  |
| payments | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 95.7 to 96.6 | +0.3, +0.1 | -0.2, -0.4 | 24% |  |
| far-signal | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 70.7 to 71.0 | +0.3, -0.1 | +0.1, -0.2 | 62% |  |
| critical-bridges | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 99.7 to 99.9 | +0.0, -0.1 | -0.0, -0.1 | 50% |  |
| river-network | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 71.6 to 72.5 | +0.3, +0.1 | -0.0, -0.1 | 0% |  |
| purchases | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 88.5 to 89.6 | +0.1, -0.2 | -0.0, -0.3 | 3% |  |
| highcut-small | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 85.8 to 86.4 | -0.3, -0.8 | -0.4, -0.9 | 29% |  |
| road-small | dropout 0.1, quorum 0.7, timing measured, 16 partitions | 3 | 98.7 to 98.9 | -0.0, -0.1 | -0.0, -0.1 | 0% |  |

## Short jobs stay in lockstep after all

The rule that an Adam job of fewer than 256 steps has no automatic quorum was deleted together with the exchange of point 0. The
runs above then showed that a short job with a quorum can end 2.6 points behind, against 1.1 in lockstep, so that rule was restored.

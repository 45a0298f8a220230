# 8-bit kernels

**Superseded** by [int16](int16.md).

## Problem

In bf16, a node's arithmetic and its memory traffic each take about half of a step ([kernels.md](kernels.md)), so no tuning doubles the speed. A monolithic prototype of one model in 8-bit integers was 1.8 to 2.1 times faster than release 0.1.0. The product needs that gain in its general passes, without losing accuracy.

## Method

The Zen 5 host ran at a load of 25 to 230, and a core's speed changed by a factor of two within seconds. So 0.1.0 and the candidates ran `model_step` at the same time on one core, and timer samples per step were compared. **A figure is a candidate's samples per 100 of 0.1.0's**, without set-up but with four evaluations. The same binary scored from 50 to 59 on different occasions, worse with a busier SMT sibling, so compare only within a row.

Accuracy is final validation accuracy minus that of the same stale job in fp32, in points, at hidden 32.

## Scales

| Option | Verdict |
|---|---|
| One scale per column from the previous step's maxima, as in the prototype | Not built. It is checkpoint state, needs calibration passes after every move, and saturates when a loss spike enlarges the gradients. |
| Maxima of a sample of this pass's tiles | Not built. A sample can miss all of a partition's few training nodes, whose gradients would then vanish. |
| One scale per row | Not built. Aggregation would multiply every entry. |
| **One running scale per matrix** | A chunk writes at the scale of its largest value so far, and earlier tiles are converted after the pass. No state and no saturation, for about 1 of 60. |

One scale per matrix also lets the weights be packed before the pass. Only features have column scales, which never change.

## Changes, each by itself

Hidden 32 unless stated.

| Change | VNNI | AVX2 on the same core |
|---|---|---|
| 8-bit storage and products, with fp32 tiles between all kernels | 76 | 71 |
| Aggregation stays in 16 bits, at a predicted scale; entries are premultiplied for addressing; slices, prefetch lists and per-row arrays are prefetched; loops have a constant width. Not timed apart | 77 to 62 | 72 to 58 |
| Prefetch the sums of weight gradients (width 256) | 55 to 47 | |
| Exact zeros for dropped values, and a bit mask (see Accuracy) | 63.5 to 65 | 59 to 60.5 |
| Both terms share one integer sum; ReLU in the product's registers; dropout on the codes | 70 to 65 | 61 to 58 |
| Prefetch into the level 1 cache instead of level 2 | 66 to 59 | 58 to 54 |
| The same in bf16 | 97 to 88 | |

The guess was that an extra trip through the level 1 cache is nearly free, as in bf16. But the first version had about as many instructions as bf16, and was only 1.24 times faster even on a partition that fits in the cache. The last change contradicts an earlier measurement in kernels.md, which preferred level 2 by 3 ns on a calmer host.

These did not help:

| Attempt | Result |
|---|---|
| ReLU and dropout in the product's registers, with a scale per term | 66.4 to 65.6. Two sets of sums spilled. |
| Tiles of 64 rows; of 256 | 62 to 66; 66 to 67 |
| Prefetch lists by cache line, or with a horizon of 1 or 2 tiles instead of 8 | Within 1 |
| Prefetch a tile's edges from the queue | Within 1 |
| Prefetch a narrow product's next block and its output | Within 0.5 |
| Replace `vpmovzxbw` by a broadcast and `vpmaddubsw` | 0.33 against 0.28 ns per entry |

## Result

Speed-ups over 0.1.0, with the range of three runs where there is one. The int8 candidates mostly ran 1.8 times as many steps, so the evaluations favor them by a few percent.

| Shape | Loaded Zen 5 | The same limited to AVX2 | Idle Zen 3, before the shared sum and the level 1 prefetch |
|---|---|---|---|
| Hidden 32 | 1.75 to 1.84 | 1.85 to 2.02 | 1.57 to 1.67 |
| 256 features, hidden 256 | 2.08 to 2.20 | | 1.98 to 1.99 |
| Hidden 64 | 1.46 | | |
| Power-law graph | 1.44 | | 1.73 to 1.82 |
| Regression on heat-mesh | 1.37 | | |
| GCN, GIN and GAT in bf16; GraphSAGE in fp32 | 1.04, 1.05, 1.05; 1.03 | | |

The goal of 2 at hidden 32 was missed with VNNI; [int8-tuning.md](int8-tuning.md) continues from here. A whole job of 400 steps on 1.25 million nodes and 4 workers took 119 CPU seconds against 190, and reached 94.46% against 94.34% (one pair, side by side).

## Roofline

A node needs 177 VNNI instructions and 47 aggregated entries. In the level 1 cache of this host those take 0.19 and 0.28 ns each, or 46 ns together, while a step of 0.1.0 took at least 176 ns. The weight gradients run near that limit and the fused row products at about 70% of it. Aggregation takes about three times its limit, in cache misses, row epilogues and, by count, mispredicted slice lengths. Dropout, packing, rounding and the loss are another third of the step.

Not built: 16-bit entries into a gathered copy of each tile's 317 distinct rows, which by count saves 8% of the bytes; and a codec and predictor on 8-bit rows, which together are now under 3% of a job's profile.

## Accuracy

**Code 1 for dropped values lost up to 0.75 points.** bf16 marked a dropped value as -0, which remote gradients need. The first version used code 1 instead, 1/255 of the largest value, and lost 0.44 ± 0.11 on payments and 0.75 ± 0.21 on voter-blocks (10 seeds). Making one scale at a time three times coarser showed the cause on payments:

| Three times coarser | Gap |
|---|---|
| Stored gradients; weights; features | -0.5; -0.7; -1.3 |
| Activations | -3.8 |
| Activations, one partition | -4.7 |
| The same with exact zeros, and active values rounded to at least 1 | -1.3 |
| The same with exact zeros and rounding to nearest | -2.0 |

With exact zeros and a bit mask, the two graphs are at -0.13 ± 0.08 and -0.14 ± 0.25 (8 seeds).

With the final kernels and dropout 0.1, over 4 seeds:

| Graph | Gap | Graph | Gap |
|---|---|---|---|
| road-sensor, 200,000 nodes | +0.02 ± 0.03 | supply-tiers (100 R²) | -0.21 ± 0.03 |
| road-small | -0.02 ± 0.04 | hub-citations | -0.34 ± 0.27 |
| far-signal | +0.29 ± 0.24 | airport-spokes | -0.03 ± 0.13 |
| critical-bridges | -0.02 ± 0.03 | payments | -0.21 ± 0.05 |
| river-network | -0.17 ± 0.25 | org-chart | 0.00 |
| purchases | -0.05 ± 0.11 | relay-ring | -0.07 ± 0.04 |
| highcut-small | +0.02 ± 0.18 | voter-blocks | +0.44 ± 0.17 |
| heat-mesh (100 R²) | 0.00 ± 0.11 | keyword-links | +0.08 ± 0.18 |

**Stored gradients are the largest remaining noise.** They are divided by the degree, so nodes of low degree set the scale. On road-sensor with 200,000 nodes at rate 0.003, where accuracy still climbs steeply, a synchronous int8 job lost 0.8 points, and 2.7 with that scale three times coarser; the other scales made no difference (one seed). Stale jobs lost 3 points there, and 5 on AVX2, until updates compensated the delay and the model became an average of the weights; then -0.1 and +0.4, and -0.3 on AVX2. With 256 instead of 16 roundings of the weights AVX2 was at +0.2, so a job now has at least 32. The output layer's own gradients are no longer divided by the degree. This noise is why the default needs 100,000 nodes.

**Hubs.** The same job with a hub linked to a third of the nodes, in both directions or only outward, and with power-law edges up to degree 11,600, ended +0.4, +0.2 and +0.4 from fp32; bf16 ended +0.8, +0.8 and +1.2 (one seed).

**Feature outliers** cost the prototype 8.7 points at 730 times a column's median magnitude and nothing at 155. They would also set the activations' scale, so a partition with a ratio above 64 computes in bf16. Cora and chameleon-regression do.

**GCN and GIN** stay in bf16 by default. On critical-bridges, int8 moved GCN by +6.0 ± 0.6 and GIN by -6.5 ± 1.0 (3 seeds, before the delay compensation); the cause was not found. Where a hub's aggregate is much larger than other rows, one scale cannot serve them, and they use bf16 even on request. They would need a scale per row, and so would GAT.

## A wrong result after recoveries

`RowStore` and `ScalePredictor` cleared their per-chunk scales at the end of a pass. Separately, survivors of a crash began to keep their models. A pass that an exception ended in a wait then left its scales to the first pass after the recovery. Each change passed its own tests. The promise checker found it, as 1 of 26 jobs that differed from its replay, and then in 2 of 8 lockstep recoveries. Its default workload is too small for `auto` to choose int8.

Rebuilding the model would have cost the recovery its gain, and a reset method would need forwarding by every wrapping layer. `ChunkStates` instead stamps each state with the index of its pass. A test aborts every model at every wait, in every precision.

# Reduced formats in stale steps as the default

**Superseded** by [default-modes](default-modes.md).

**Problem.** [Rounding every step](default-rounding.md) cost points on unstable jobs, so the default had become fp32 with 32-bit rows. A stale row already has a far larger error than rounding adds, and only jobs with a stable start use any.

**The wire alone.** On 48 jobs that use stale rows, with hidden 32 and dropout 0 or 0.1, 8-bit rows changed the mean final gap from +0.07 to +0.08 points, the worst gap at any fifth step from -0.88 to -0.90, and the mean count of fresh steps from 174 to 171 of 400.

## Speed

The main job on one Zen 3 host, capped, with generator seed 80263. Commit 30d9b21 and release 0.3.0 alternated, and an independent forward pass gave each accuracy.

| Job | `job_seconds` | Validation accuracy | Fresh steps | Bytes sent | Peak memory of a worker |
|---|---|---|---|---|---|
| The candidates | 120.3, 109.5, 115.0 | 95.99% | 65 | 9.2 GB | 526 MB |
| 0.3.0 | 266.1, 257.9, 267.3 | 96.02% | 129 | 109.8 GB | 664 MB |
| `--staleness 0`, one run | 141.3 | 96.04% | 400 | 19.1 GB | 484 MB |

## The first check, with seeds from 2001

The matrix ran with int16 and 8-bit stale steps, [the early end of the start](early-end-of-start.md), [denoised rows](denoised-rows.md) and [the reduced guard](guard-ablation.md) together. It did not pass. This file has its tables in commit 0f1a1720.

- Seeds 2001 and 2002 ran before int16 quantized the features and their aggregate as one input. Seeds from 2003 on ran on c8eb7d4c with the new defaults. Each reference is from its job's build.
- **One candidate failed.** With denoised rows, heavy-tailed-counts with dropout 0.4 and layer normalization missed in 2 of 7 seeds, where 0.3.0 stays synchronous. fc6c2d73 keeps such jobs synchronous. That cell and the further seeds of highcut-small with 4 layers ran with it. In other cells it can only replace a stale job by its reference.
- Seven cells have a miss with stale rows. Over 10 seeds they have 19 misses, against 16 with 0.3.0, one of whose 70 jobs did not finish. They were selected by our own misses in the first three seeds; on the other seven, both have 10. No mean is significantly negative. 0.3.0 did not run the other cells.
- Twelve cells with another staleness bound miss without any stale step, so no new default takes part in those misses. They stopped at 6 or 7 of their 10 seeds, and two of them failed.
- Eleven scripts that reproduce earlier accuracy and numerical faults through the command line passed with a new seed. Their worst gap was -0.78.

The matrix had taken about 40 core-hours. It now has no second reference with damping and averaging, none for a job that stays synchronous, and no separate 150-step cells. The main job's graphs each have one of the three partition counts, and nine of them 400 steps instead of 1,000, which is a weaker check of late steps.

## The order of halo rows

Halo rows were ordered by phase, so the order of sums depended on the staleness bound. That caused 25 of the 34 misses in the first check's first three seeds.

- **Chosen:** rows always have the default bound's order, and the phases of another bound are consecutive parts of each neighbor's rows. A map of ranges converts rows to cache slots. With S = 8 the map is the identity, and the weights keep their bits. In one run each on 200,000 nodes and a busy host, the median step took 17.4 ms before and 17.3 ms after with S = 5, and 16.5 and 17.3 ms with S = 20.
- **Not built:** rows in the order of node IDs, which would scatter every phase over all tiles, also with S = 8; and a permutation per row, which needs a gather before each drift map.

## The decision rule

This rule was committed before any job with a seed from 3001 ran. One frozen build with all candidates runs every cell, with `--first-seed 3001`. No seed is replaced or omitted.

1. A cell with a miss in the seeds 3001 to 3003 runs the seeds up to 3010. It blocks the change if a missed reference moves by at most a point between 1, 2, 4, 8 and 16 workers, or if its mean final gap on either split is over 2.26 standard errors below zero.
2. The first three seeds selected those cells by the candidates' own misses, so they are reported but do not count against release 0.3.0. Both builds run the 20 seeds from 3004 to 3023 in those cells, each against its own reference. The selection still favors cells in which the candidates are worse.
3. Misses count as more frequent than in 0.3.0 if a one-sided sign test on the seeds in which only one build misses gives p < 0.1 over all those cells, or p < 0.01 in one. Comparing the bare counts would reject an equally good build almost every second time. The counts are reported either way.
4. If anything blocks, its cause is fixed or its candidate is dropped, and every cell that this can affect runs again from seed 4001.

## The second check, with seeds from 3001

The build was a33c9ed4 with the candidates. 9 of the 955 judged jobs of the first three seeds missed, all with stale rows.

- **One cell blocked.** On purchases with 2 layers, seed 3005 was 1.08 points behind at step 320, and its reference moved by only 0.82. Release 0.3.0 misses as often in that cell, so the candidates are not the cause. The job overfits: its validation loss rises by 7% per quarter of the start, while its training loss falls by 10 to 11%. The guard kept such jobs synchronous only below 10%.
- **The fix** raises that limit to 20%. It can only replace a job by its reference.
- **Not chosen:** keeping every job with a rising validation loss synchronous. That would also remove the misses of voter-blocks, but about 150 of the 371 jobs with stale rows would lose them.
- **The repetition** covers the cells that had a stale job with a rising validation loss and a decrease below 30%, and every variation on far-signal. None of those 111 jobs missed.
- **Against 0.3.0,** the nine cells have 36 misses in 180 jobs, and 0.3.0 has 51. These jobs ran before the fix. Beyond the rule, the references of the misses with seeds from 3011 were measured too, and all move by over a point.
- The eleven scripts passed with seed 3001, before the fix. Their worst gap was -0.22.
- The deep GCN on uncentered features stays synchronous in all six jobs. Ten of the 60 jobs with the whitened optimizer have int16 steps, and the worst gap is -0.26.

### baseline

| Cell | Misses: this build, baseline | Worst gap: this build, baseline | Mean final test gap: this build, baseline | p |
| --- | --- | --- | --- | --- |
| defaults voter-blocks none | 4, 7 | -1.40, -1.70 | +0.19, -0.03 | 0.938 |
| defaults rare-labels none | 8, 8 | -8.62, -9.29 | +2.01, +1.33 | 1.000 |
| models critical-bridges model gcn | 8, 9 | -1.57, -2.08 | +0.68, +0.55 | 0.773 |
| models critical-bridges model gat | 8, 14 | -1.75, -2.60 | +1.13, +0.94 | 0.996 |
| models road-small model gcn, layers 5, input_projection on, linear_head on | 2, 7 | -1.57, -1.92 | +0.10, -0.14 | 0.992 |
| large rare-labels-large none | 1, 1 | -9.42, -3.58 | +0.08, +0.02 | 1.000 |
| large rare-labels-large dropout 0.05 | 0, 0 | +0.00, +0.00 | +0.00, +0.00 | 1.000 |
| axes purchases layers 2 | 3, 3 | -1.08, -1.60 | -0.07, -0.08 | 0.688 |
| axes far-signal steps 2000 | 2, 2 | -1.36, -1.16 | -0.05, +0.01 | 0.688 |
| all | 36, 51 | -9.42, -9.29 | +0.45, +0.29 | 0.996 |

### defaults

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | none | 3 | 99.6 | +0.00, +0.00 | -0.01 | 32% | 0 |
| hub-citations | none | 3 | 27.8 | +0.14, -0.16 | -0.84 | 87% | 0 |
| river-network | none | 3 | 67.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | none | 3 | 87.5 | -0.09, +0.00 | -0.31 | 58% | 0 |
| payments | none | 3 | 89.5 | +0.15, -0.09 | -0.43 | 32% | 0 |
| heat-mesh | none | 3 | 87.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| org-chart | none | 3 | 100.0 | +0.00, +0.00 | +0.00 | 32% | 0 |
| relay-ring | none | 3 | 89.1 | -0.06, +0.02 | -0.20 | 71% | 0 |
| keyword-links | none | 3 | 55.5 | -0.07, +0.10 | -0.30 | 32% | 0 |
| supply-tiers | none | 3 | 87.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| voter-blocks | none | 10 | 39.4 | +0.09, +0.24 | -1.30 | 61% | 2 |
| airport-spokes | none | 3 | 87.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| class-regions | none | 3 | 78.7 | +0.23, -0.07 | -0.49 | 65% | 0 |
| gaussian-weights | none | 3 | 87.1 | +0.18, -0.08 | -0.26 | 32% | 0 |
| heavy-tailed-counts | none | 3 | 77.2 | +0.01, +0.09 | -0.74 | 52% | 0 |
| heavy-tailed-targets | none | 3 | 83.5 | -0.19, -0.14 | -0.27 | 51% | 0 |
| rare-large-values | none | 3 | 87.2 | +0.15, -0.14 | -0.24 | 60% | 0 |
| correlated-columns | none | 3 | 87.4 | +2.19, +2.39 | +0.00 | 100% | 0 |
| uncentered-columns | none | 3 | 99.4 | +0.22, +0.24 | +0.00 | 100% | 0 |
| rare-labels | none | 10 | 43.7 | +0.44, +0.50 | -8.62 | 75% | 5 |
| uncentered-tree | none | 3 | 85.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | none | 3 | 67.9 | +0.11, +0.01 | -0.40 | 79% | 0 |
| far-signal-half | none | 3 | 68.6 | -0.06, -0.17 | -0.51 | 82% | 0 |
| highcut-small | none | 3 | 74.6 | -0.00, +0.04 | -0.30 | 32% | 0 |
| road-small | none | 3 | 89.1 | +0.21, +0.09 | -0.19 | 32% | 0 |
| road-scattered | none | 3 | 72.8 | +0.16, +0.10 | -0.23 | 32% | 0 |
| highcut | none | 3 | 89.6 | +0.32, +0.28 | -0.41 | 54% | 0 |
| road | none | 3 | 98.1 | -0.03, -0.01 | -0.40 | 22% | 0 |
| cora | none | 3 | 77.6 | +0.00, +0.00 | +0.00 | 32% | 0 |
| minesweeper | none | 3 | 84.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| tolokers | none | 3 | 79.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| chameleon-regression | none | 3 | 54.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| amazon-computers | none | 3 | 87.7 | +0.28, -0.01 | -0.29 | 94% | 0 |
| road-sensor-1m | dropout 0.1, 64 partitions | 3 | 94.1 | -0.12, -0.13 | -0.25 | 16% | 0 |
| road-sensor-wide | hidden 256, dropout 0.1, 16 partitions | 3 | 62.4 | +0.00, +0.00 | +0.00 | 100% | 0 |

### raw-data

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gaussian-weights | learning_rate 0.002 | 3 | 86.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | learning_rate 0.002 | 3 | 70.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-targets | learning_rate 0.002 | 3 | 75.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | learning_rate 0.002 | 3 | 84.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | learning_rate 0.002 | 3 | 89.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | learning_rate 0.002 | 3 | 99.8 | +0.02, +0.02 | +0.00 | 100% | 0 |
| rare-labels | learning_rate 0.002 | 3 | 44.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | learning_rate 0.002 | 3 | 86.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | learning_rate 0.002, dropout 0.3 | 3 | 82.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | learning_rate 0.002, dropout 0.3 | 3 | 72.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-targets | learning_rate 0.002, dropout 0.3 | 3 | 73.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | learning_rate 0.002, dropout 0.3 | 3 | 81.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | learning_rate 0.002, dropout 0.3 | 3 | 91.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | learning_rate 0.002, dropout 0.3 | 3 | 98.4 | +0.35, +0.35 | +0.00 | 100% | 0 |
| rare-labels | learning_rate 0.002, dropout 0.3 | 3 | 15.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | learning_rate 0.002, dropout 0.3 | 3 | 83.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | dropout 0.3 | 3 | 79.7 | -0.10, -0.14 | -0.42 | 96% | 0 |
| heavy-tailed-counts | dropout 0.3 | 3 | 78.1 | +0.35, +0.21 | -0.38 | 32% | 0 |
| heavy-tailed-targets | dropout 0.3 | 3 | 74.5 | +0.98, +0.57 | +0.00 | 100% | 0 |
| rare-large-values | dropout 0.3 | 3 | 79.8 | +0.13, +0.20 | -0.66 | 96% | 0 |
| correlated-columns | dropout 0.3 | 3 | 88.5 | +1.37, +1.51 | +0.00 | 100% | 0 |
| uncentered-columns | dropout 0.3 | 3 | 69.2 | +4.83, +5.17 | +0.00 | 100% | 0 |
| rare-labels | dropout 0.3 | 3 | 1.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | dropout 0.3 | 3 | 81.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | optimizer whitened, steps 300 | 3 | 91.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | optimizer whitened, steps 300 | 3 | 89.8 | +0.05, +0.03 | +0.00 | 100% | 0 |
| heavy-tailed-targets | optimizer whitened, steps 300 | 3 | 82.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | optimizer whitened, steps 300 | 3 | 92.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | optimizer whitened, steps 300 | 3 | 86.6 | +0.33, +0.26 | +0.00 | 100% | 0 |
| uncentered-columns | optimizer whitened, steps 300 | 3 | 100.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-labels | optimizer whitened, steps 300 | 3 | 64.4 | +0.16, +0.15 | +0.00 | 100% | 0 |
| uncentered-tree | optimizer whitened, steps 300 | 3 | 97.2 | +0.03, -0.01 | -0.04 | 100% | 0 |

### models

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| uncentered-tree | model gcn | 3 | 47.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gcn | 3 | 33.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gcn | 10 | 56.9 | +0.87, +1.22 | -1.57 | 31% | 3 |
| road-small | model gcn | 3 | 70.7 | -0.00, -0.01 | -0.04 | 72% | 0 |
| uncentered-tree | model gin | 3 | 48.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gin | 3 | 30.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gin | 3 | 99.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | model gin | 3 | 96.3 | +0.26, +0.20 | -0.58 | 97% | 0 |
| uncentered-tree | model gat | 3 | 49.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gat | 3 | 35.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gat | 10 | 93.6 | +0.99, +1.07 | -1.75 | 92% | 4 |
| road-small | model gat | 3 | 85.1 | +0.19, +0.01 | -0.49 | 91% | 0 |
| uncentered-tree | layers 5, residual on, layer_norm on | 3 | 81.1 | +0.85, +1.23 | +0.00 | 100% | 0 |
| heavy-tailed-counts | layers 5, residual on, layer_norm on | 3 | 69.8 | +0.67, +0.89 | +0.00 | 100% | 0 |
| critical-bridges | layers 5, residual on, layer_norm on | 3 | 99.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | layers 5, residual on, layer_norm on | 3 | 99.3 | +0.03, +0.03 | -0.05 | 32% | 0 |
| uncentered-tree | model gcn, layers 5, input_projection on, linear_head on | 3 | 47.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gcn, layers 5, input_projection on, linear_head on | 3 | 31.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gcn, layers 5, input_projection on, linear_head on | 3 | 98.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | model gcn, layers 5, input_projection on, linear_head on | 10 | 78.6 | -0.22, -0.22 | -1.51 | 65% | 2 |
| uncentered-tree | model gcn, layers 5, input_projection on, linear_head on, dropout 0.3 | 3 | 48.1 | +0.00, +0.00 | +0.00 | 100% | 0 |

### large

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| river-network-large | none | 3 | 72.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments-large | none | 3 | 94.9 | -0.03, +0.03 | -0.23 | 38% | 0 |
| heat-mesh-large | none | 3 | 92.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring-large | none | 3 | 91.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| supply-tiers-large | none | 3 | 89.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| pipe-pressures-large | none | 3 | 85.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights-large | none | 3 | 97.4 | +0.17, +0.21 | -0.34 | 44% | 0 |
| rare-labels-large | none | 10 | 23.8 | -0.12, -0.14 | -4.35 | 94% | 1 |
| river-network-large | dropout 0.05 | 3 | 72.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments-large | dropout 0.05 | 3 | 97.8 | +0.21, +0.21 | -0.10 | 22% | 0 |
| heat-mesh-large | dropout 0.05 | 3 | 92.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring-large | dropout 0.05 | 3 | 91.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| supply-tiers-large | dropout 0.05 | 3 | 89.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| pipe-pressures-large | dropout 0.05 | 3 | 89.5 | -0.01, -0.01 | -0.11 | 77% | 0 |
| gaussian-weights-large | dropout 0.05 | 3 | 93.7 | +0.19, +0.13 | -0.11 | 16% | 0 |
| rare-labels-large | dropout 0.05 | 10 | 9.3 | +0.06, +0.08 | -1.55 | 93% | 1 |
| road-sensor-200k | dropout 0.5, 32 partitions | 3 | 94.0 | +0.02, +0.05 | -0.14 | 72% | 0 |
| heat-mesh-large | dropout 0.5, 32 partitions | 3 | 89.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.5, 32 partitions | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-sensor-200k | dropout 0.4, model gcn, 32 partitions | 3 | 69.3 | +0.02, +0.04 | -0.06 | 72% | 0 |
| heat-mesh-large | dropout 0.4, model gcn, 32 partitions | 3 | 58.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.4, model gcn, 32 partitions | 3 | 33.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-sensor-200k | dropout 0.4, layer_norm on, 32 partitions | 3 | 97.4 | +0.06, +0.05 | -0.08 | 92% | 0 |
| heat-mesh-large | dropout 0.4, layer_norm on, 32 partitions | 3 | 90.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.4, layer_norm on, 32 partitions | 3 | 75.0 | +0.00, +0.00 | +0.00 | 100% | 0 |

### axes

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | none | 3 | 69.0 | +0.07, +0.34 | -0.67 | 93% | 0 |
| critical-bridges | none | 3 | 99.5 | +0.00, +0.01 | -0.05 | 32% | 0 |
| river-network | none | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | none | 3 | 86.6 | +0.02, +0.10 | -0.51 | 40% | 0 |
| highcut-small | none | 3 | 77.7 | -0.06, -0.12 | -0.77 | 38% | 0 |
| road-small | none | 3 | 93.1 | -0.03, -0.09 | -0.19 | 32% | 0 |
| far-signal | staleness 1 | 3 | 69.0 | +0.13, +0.17 | -0.38 | 100% | 0 |
| critical-bridges | staleness 1 | 3 | 99.5 | +0.00, +0.00 | -0.01 | 100% | 0 |
| river-network | staleness 1 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 1 | 3 | 86.6 | +0.00, +0.00 | -0.10 | 100% | 0 |
| highcut-small | staleness 1 | 3 | 77.7 | +0.02, +0.00 | -0.20 | 100% | 0 |
| road-small | staleness 1 | 3 | 93.1 | +0.00, +0.00 | -0.12 | 100% | 0 |
| far-signal | staleness 4 | 3 | 69.0 | +0.21, +0.22 | -0.16 | 96% | 0 |
| critical-bridges | staleness 4 | 3 | 99.5 | +0.00, +0.02 | -0.01 | 32% | 0 |
| river-network | staleness 4 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 4 | 3 | 86.6 | -0.07, +0.34 | -0.77 | 47% | 0 |
| highcut-small | staleness 4 | 3 | 77.7 | +0.09, +0.04 | -0.47 | 38% | 0 |
| road-small | staleness 4 | 3 | 93.1 | -0.02, -0.07 | -0.52 | 32% | 0 |
| far-signal | staleness 5 | 3 | 69.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | staleness 5 | 3 | 99.5 | +0.00, +0.01 | -0.03 | 33% | 0 |
| river-network | staleness 5 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 5 | 3 | 86.6 | +0.05, +0.10 | -0.46 | 55% | 0 |
| highcut-small | staleness 5 | 3 | 77.7 | +0.46, +0.16 | -0.80 | 41% | 0 |
| road-small | staleness 5 | 3 | 93.1 | -0.04, -0.09 | -0.21 | 33% | 0 |
| far-signal | staleness 6 | 3 | 69.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | staleness 6 | 3 | 99.5 | +0.00, +0.01 | -0.03 | 33% | 0 |
| river-network | staleness 6 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 6 | 3 | 86.6 | +0.15, +0.12 | -0.26 | 42% | 0 |
| highcut-small | staleness 6 | 3 | 77.7 | +0.13, +0.08 | -0.70 | 36% | 0 |
| road-small | staleness 6 | 3 | 93.1 | -0.02, -0.08 | -0.26 | 33% | 0 |
| far-signal | staleness 7 | 3 | 69.0 | +0.01, +0.19 | -0.56 | 94% | 0 |
| critical-bridges | staleness 7 | 3 | 99.5 | +0.00, +0.02 | -0.03 | 34% | 0 |
| river-network | staleness 7 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 7 | 3 | 86.6 | -0.03, +0.10 | -0.46 | 41% | 0 |
| highcut-small | staleness 7 | 3 | 77.7 | +0.10, -0.08 | -0.43 | 42% | 0 |
| road-small | staleness 7 | 3 | 93.1 | -0.02, -0.12 | -0.31 | 34% | 0 |
| far-signal | staleness 11 | 3 | 69.0 | -0.02, +0.23 | -0.60 | 94% | 0 |
| critical-bridges | staleness 11 | 3 | 99.5 | -0.00, +0.01 | -0.03 | 33% | 0 |
| river-network | staleness 11 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 11 | 3 | 86.6 | -0.12, -0.05 | -0.41 | 41% | 0 |
| highcut-small | staleness 11 | 3 | 77.7 | +0.03, -0.02 | -0.53 | 37% | 0 |
| road-small | staleness 11 | 3 | 93.1 | +0.08, -0.04 | -0.39 | 33% | 0 |
| far-signal | staleness 15 | 3 | 69.0 | +0.10, +0.23 | -0.56 | 71% | 0 |
| critical-bridges | staleness 15 | 3 | 99.5 | +0.00, +0.01 | -0.03 | 34% | 0 |
| river-network | staleness 15 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 15 | 3 | 86.6 | -0.03, +0.17 | -0.46 | 47% | 0 |
| highcut-small | staleness 15 | 3 | 77.7 | -0.02, +0.11 | -0.77 | 34% | 0 |
| road-small | staleness 15 | 3 | 93.1 | +0.01, -0.14 | -0.25 | 50% | 0 |
| far-signal | staleness 20 | 3 | 69.0 | -0.10, +0.26 | -0.84 | 63% | 0 |
| critical-bridges | staleness 20 | 3 | 99.5 | -0.00, +0.02 | -0.05 | 35% | 0 |
| river-network | staleness 20 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 20 | 3 | 86.6 | -0.24, +0.10 | -0.62 | 45% | 0 |
| highcut-small | staleness 20 | 3 | 77.7 | +0.12, +0.02 | -0.70 | 39% | 0 |
| road-small | staleness 20 | 3 | 93.1 | -0.04, -0.15 | -0.21 | 62% | 0 |
| far-signal | dropout 0.2 | 3 | 70.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | dropout 0.2 | 3 | 99.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | dropout 0.2 | 3 | 71.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | dropout 0.2 | 3 | 88.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | dropout 0.2 | 3 | 87.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | dropout 0.2 | 3 | 98.9 | -0.03, -0.06 | -0.26 | 44% | 0 |
| far-signal | dropout 0.5 | 3 | 66.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | dropout 0.5 | 3 | 97.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | dropout 0.5 | 3 | 72.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | dropout 0.5 | 3 | 88.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | dropout 0.5 | 3 | 87.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | dropout 0.5 | 3 | 97.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.003 | 3 | 69.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.003 | 3 | 98.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | learning_rate 0.003 | 3 | 71.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.003 | 3 | 86.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | learning_rate 0.003 | 3 | 76.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.003 | 3 | 88.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.03 | 3 | 68.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.03 | 3 | 99.8 | +0.00, +0.00 | -0.01 | 32% | 0 |
| river-network | learning_rate 0.03 | 3 | 69.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.03 | 3 | 86.6 | -0.05, -0.07 | -0.26 | 65% | 0 |
| highcut-small | learning_rate 0.03 | 3 | 76.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.03 | 3 | 95.9 | -0.06, -0.03 | -0.22 | 32% | 0 |
| far-signal | layers 2 | 3 | 12.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | layers 2 | 3 | 55.3 | -0.11, +0.07 | -0.61 | 32% | 0 |
| river-network | layers 2 | 3 | 71.8 | -0.01, +0.29 | -0.72 | 16% | 0 |
| purchases | layers 2 | 10 | 64.0 | -0.02, -0.19 | -1.34 | 39% | **3, fails** |
| highcut-small | layers 2 | 3 | 60.5 | +0.13, -0.11 | -0.80 | 32% | 0 |
| road-small | layers 2 | 3 | 85.2 | +0.01, -0.06 | -0.31 | 32% | 0 |
| far-signal | layers 4 | 3 | 69.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | layers 4 | 3 | 99.4 | +0.00, +0.00 | -0.01 | 77% | 0 |
| river-network | layers 4 | 3 | 69.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | layers 4 | 3 | 86.8 | +0.09, -0.02 | -0.57 | 72% | 0 |
| highcut-small | layers 4 | 3 | 82.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | layers 4 | 3 | 94.9 | +0.07, +0.02 | -0.34 | 56% | 0 |
| far-signal | staleness 5, dropout 0.1 | 3 | 71.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | staleness 5, dropout 0.1 | 3 | 99.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | staleness 5, dropout 0.1 | 3 | 70.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 5, dropout 0.1 | 3 | 88.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | staleness 5, dropout 0.1 | 3 | 86.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | staleness 5, dropout 0.1 | 3 | 98.9 | -0.08, -0.02 | -0.35 | 45% | 0 |
| far-signal | optimizer whitened | 3 | 73.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | optimizer whitened | 3 | 99.7 | +0.00, -0.00 | -0.05 | 54% | 0 |
| river-network | optimizer whitened | 3 | 72.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | optimizer whitened | 3 | 89.6 | +0.00, +0.00 | +0.00 | 98% | 0 |
| highcut-small | optimizer whitened | 3 | 89.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | optimizer whitened | 3 | 98.9 | -0.02, -0.03 | -0.22 | 77% | 0 |
| far-signal | optimizer whitened, steps 300 | 3 | 68.1 | +0.07, -0.05 | -0.16 | 100% | 0 |
| critical-bridges | optimizer whitened, steps 300 | 3 | 99.7 | +0.00, -0.01 | -0.05 | 43% | 0 |
| river-network | optimizer whitened, steps 300 | 3 | 67.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | optimizer whitened, steps 300 | 3 | 88.1 | -0.02, -0.07 | -0.26 | 98% | 0 |
| highcut-small | optimizer whitened, steps 300 | 3 | 88.6 | +0.03, -0.02 | -0.07 | 100% | 0 |
| road-small | optimizer whitened, steps 300 | 3 | 98.8 | +0.00, -0.02 | -0.22 | 81% | 0 |
| far-signal | 4 partitions | 3 | 69.0 | +0.07, +0.34 | -0.67 | 93% | 0 |
| critical-bridges | 4 partitions | 3 | 99.5 | +0.00, +0.02 | -0.03 | 32% | 0 |
| river-network | 4 partitions | 3 | 71.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 4 partitions | 3 | 86.4 | -0.02, -0.02 | -0.51 | 32% | 0 |
| highcut-small | 4 partitions | 3 | 78.1 | +0.04, -0.02 | -0.53 | 35% | 0 |
| road-small | 4 partitions | 3 | 92.8 | +0.08, +0.04 | -0.19 | 32% | 0 |
| far-signal | 64 partitions | 3 | 68.9 | -0.16, +0.07 | -0.64 | 75% | 0 |
| critical-bridges | 64 partitions | 3 | 99.5 | +0.00, +0.00 | -0.04 | 32% | 0 |
| river-network | 64 partitions | 3 | 71.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 64 partitions | 3 | 86.5 | +0.10, +0.09 | -0.36 | 32% | 0 |
| highcut-small | 64 partitions | 3 | 78.2 | -0.03, +0.02 | -0.53 | 38% | 0 |
| road-small | 64 partitions | 3 | 93.1 | +0.08, +0.01 | -0.14 | 32% | 0 |
| far-signal | learning_rate 0.003, 1 partitions | 3 | 70.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.003, 1 partitions | 3 | 98.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | learning_rate 0.003, 1 partitions | 3 | 71.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.003, 1 partitions | 3 | 86.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | learning_rate 0.003, 1 partitions | 3 | 76.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.003, 1 partitions | 3 | 88.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 4, 16 partitions, 1 moves to 10 | 3 | 69.0 | +0.13, +0.04 | -0.62 | 75% | 0 |
| far-signal | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | staleness 4, 16 partitions, 1 moves to 10 | 3 | 99.4 | +0.00, +0.00 | -0.03 | 32% | 0 |
| critical-bridges | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 99.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | staleness 4, 16 partitions, 1 moves to 10 | 3 | 70.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 71.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 4, 16 partitions, 1 moves to 10 | 3 | 86.6 | -0.05, +0.15 | -0.36 | 32% | 0 |
| purchases | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 88.3 | -0.00, +0.03 | -0.51 | 91% | 0 |
| highcut-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 77.7 | +0.22, -0.06 | -0.43 | 38% | 0 |
| highcut-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 86.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 93.1 | +0.01, -0.09 | -0.46 | 32% | 0 |
| road-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 98.9 | -0.04, +0.04 | -0.20 | 42% | 0 |
| far-signal | 256 partitions | 3 | 69.1 | +0.02, -0.11 | -0.58 | 70% | 0 |
| critical-bridges | 256 partitions | 3 | 99.5 | +0.01, +0.00 | -0.05 | 32% | 0 |
| river-network | 256 partitions | 3 | 70.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 256 partitions | 3 | 86.5 | +0.05, -0.05 | -0.36 | 32% | 0 |
| highcut-small | 256 partitions | 3 | 78.0 | +0.36, +0.04 | -0.57 | 41% | 0 |
| road-small | 256 partitions | 3 | 93.1 | +0.04, -0.03 | -0.42 | 32% | 0 |
| far-signal | hidden 256 | 3 | 69.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | hidden 256 | 3 | 99.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 256 | 3 | 66.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | hidden 256 | 3 | 88.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | hidden 256 | 3 | 72.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | hidden 256 | 3 | 73.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | steps 2000 | 10 | 67.0 | -0.13, -0.08 | -1.36 | 97% | 2 |
| critical-bridges | steps 2000 | 3 | 99.6 | +0.00, +0.01 | -0.05 | 6% | 0 |
| river-network | steps 2000 | 3 | 66.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | steps 2000 | 3 | 86.3 | +0.14, +0.17 | -0.51 | 80% | 0 |
| highcut-small | steps 2000 | 3 | 77.7 | -0.19, -0.08 | -0.77 | 8% | 0 |
| road-small | steps 2000 | 3 | 94.2 | -0.06, +0.07 | -0.29 | 6% | 0 |

### ablations

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | guard off | 3 | 69.0 | +0.47, +0.17 | -8.11 | 0% | 0 |
| far-signal-half | guard off | 3 | 69.7 | -0.15, -0.39 | -2.33 | 0% | 0 |
| river-network | guard off | 3 | 70.7 | +0.43, -0.22 | -19.48 | 0% | 0 |
| purchases | guard off | 3 | 86.6 | +0.17, +0.03 | -0.93 | 0% | 0 |
| far-signal | guard off, correction off | 3 | 69.0 | -27.32, -26.80 | -53.20 | 0% | 0 |
| far-signal-half | guard off, correction off | 3 | 69.7 | -4.53, -3.74 | -50.04 | 0% | 0 |
| river-network | guard off, correction off | 3 | 70.7 | +1.22, +0.87 | -37.38 | 0% | 0 |
| purchases | guard off, correction off | 3 | 86.6 | -0.53, +0.34 | -46.78 | 0% | 0 |
| far-signal | guard off, layers 4 | 3 | 69.5 | -11.25, -10.20 | -28.56 | 0% | 0 |
| far-signal-half | guard off, layers 4 | 3 | 69.1 | -0.81, -1.40 | -10.42 | 0% | 0 |
| river-network | guard off, layers 4 | 3 | 69.4 | +1.10, +0.58 | -7.55 | 0% | 0 |
| purchases | guard off, layers 4 | 3 | 86.8 | +0.22, +0.51 | -21.51 | 0% | 0 |
| far-signal | guard off, precision fp32 | 3 | 69.0 | -0.35, +0.21 | -7.09 | 0% | 0 |
| far-signal-half | guard off, precision fp32 | 3 | 69.7 | -0.39, -0.92 | -2.07 | 0% | 0 |
| river-network | guard off, precision fp32 | 3 | 70.7 | +1.02, +0.30 | -21.84 | 0% | 0 |
| purchases | guard off, precision fp32 | 3 | 86.6 | +0.51, -0.05 | -2.42 | 0% | 0 |
| far-signal | guard off, wire_bits 32 | 3 | 69.0 | +0.87, +0.81 | -7.82 | 0% | 0 |
| far-signal-half | guard off, wire_bits 32 | 3 | 69.7 | -0.32, -0.64 | -2.96 | 0% | 0 |
| river-network | guard off, wire_bits 32 | 3 | 70.7 | +0.87, +0.50 | -15.73 | 0% | 0 |
| purchases | guard off, wire_bits 32 | 3 | 86.6 | +0.22, +0.05 | -1.13 | 0% | 0 |

### combinations

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | hidden 256, layers 3, dropout 0.5, learning_rate 0.003, steps 150, staleness 8, 16 partitions | 3 | 99.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| hub-citations | hidden 128, layers 3, dropout 0, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 29.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 3 | 68.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | layers 2, dropout 0.2, learning_rate 0.003, steps 150, staleness 20, 16 partitions | 3 | 72.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments | layers 4, dropout 0.1, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 92.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heat-mesh | layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 3 | 60.4 | +1.70, +1.72 | +0.00 | 100% | 0 |
| org-chart | layers 2, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 16 partitions | 3 | 98.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 8 partitions | 3 | 90.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| keyword-links | hidden 128, layers 2, dropout 0.2, learning_rate 0.003, steps 250, staleness 20, 4 partitions | 3 | 56.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| supply-tiers | hidden 64, layers 4, dropout 0.3, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 3 | 55.6 | +1.15, +1.23 | +0.00 | 100% | 0 |
| voter-blocks | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 8, 8 partitions | 3 | 42.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| airport-spokes | hidden 64, layers 2, dropout 0.5, learning_rate 0.003, steps 800, staleness 8, 32 partitions | 3 | 90.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| class-regions | hidden 64, layers 2, dropout 0.2, learning_rate 0.01, steps 800, staleness 8, 16 partitions | 3 | 74.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 20, 16 partitions | 3 | 69.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal-half | hidden 64, layers 3, dropout 0, learning_rate 0.003, steps 150, staleness 20, 4 partitions | 3 | 70.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | hidden 256, layers 3, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 83.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | hidden 256, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 90.7 | +0.14, +0.16 | -0.16 | 88% | 0 |
| road-scattered | layers 2, dropout 0.2, learning_rate 0.01, steps 2000, staleness 4, 16 partitions | 3 | 90.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| cora | hidden 128, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 20, 4 partitions | 3 | 79.2 | +1.16, +1.24 | +0.00 | 98% | 0 |
| minesweeper | hidden 128, layers 2, dropout 0.5, learning_rate 0.003, steps 250, staleness 8, 32 partitions | 3 | 85.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| tolokers | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 250, staleness 8, 16 partitions | 3 | 80.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| chameleon-regression | layers 2, dropout 0, learning_rate 0.01, steps 2000, staleness 20, 4 partitions | 3 | 51.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| amazon-computers | layers 2, dropout 0.3, learning_rate 0.03, steps 250, staleness 4, 4 partitions | 3 | 36.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 150, staleness 8, 32 partitions | 3 | 64.5 | +0.02, +0.03 | -0.24 | 92% | 0 |
| hub-citations | hidden 64, layers 2, dropout 0, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 30.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 3 | 71.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | hidden 256, layers 2, dropout 0, learning_rate 0.03, steps 250, staleness 8, 4 partitions | 3 | 66.2 | +0.03, +0.05 | -0.10 | 52% | 0 |
| payments | hidden 64, layers 3, dropout 0.1, learning_rate 0.003, steps 150, staleness 8, 32 partitions | 3 | 90.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heat-mesh | layers 2, dropout 0.2, learning_rate 0.03, steps 800, staleness 8, 16 partitions | 3 | 78.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| org-chart | layers 2, dropout 0.1, learning_rate 0.01, steps 400, staleness 4, 16 partitions | 3 | 100.0 | +0.01, -0.01 | -0.09 | 77% | 0 |
| relay-ring | hidden 256, layers 2, dropout 0.1, learning_rate 0.003, steps 150, staleness 4, 4 partitions | 3 | 90.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| keyword-links | hidden 128, layers 2, dropout 0.1, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 55.8 | -0.02, -0.15 | -0.67 | 86% | 0 |
| supply-tiers | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 20, 32 partitions | 3 | 24.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| voter-blocks | layers 4, dropout 0.1, learning_rate 0.03, steps 250, staleness 8, 32 partitions | 3 | 49.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| airport-spokes | hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 3 | 87.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| class-regions | layers 3, dropout 0.3, learning_rate 0.03, steps 150, staleness 8, 8 partitions | 3 | 83.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 3 | 41.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal-half | hidden 128, layers 3, dropout 0, learning_rate 0.03, steps 150, staleness 8, 32 partitions | 3 | 39.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 32 partitions | 3 | 62.8 | +0.10, +0.08 | -0.80 | 52% | 0 |
| road-small | hidden 64, layers 2, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 16 partitions | 3 | 86.9 | -0.19, -0.04 | -0.30 | 76% | 0 |
| road-scattered | hidden 128, layers 3, dropout 0.5, learning_rate 0.003, steps 250, staleness 20, 16 partitions | 3 | 95.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| cora | layers 4, dropout 0, learning_rate 0.03, steps 800, staleness 8, 32 partitions | 3 | 70.7 | +0.00, +0.00 | -0.13 | 16% | 0 |
| minesweeper | hidden 128, layers 2, dropout 0.1, learning_rate 0.003, steps 400, staleness 4, 8 partitions | 3 | 85.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| tolokers | layers 2, dropout 0.5, learning_rate 0.01, steps 800, staleness 20, 16 partitions | 3 | 80.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| chameleon-regression | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 4, 4 partitions | 3 | 57.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| amazon-computers | layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 3 | 89.4 | +0.00, +0.00 | +0.00 | 100% | 0 |

### last-steps

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| road-sensor-8301 | dropout 0.1, evaluation_interval 4, steps 1000, 64 partitions | 1 | 96.7 | -0.04, -0.08 | -0.37 | 10% | 0 |
| road-sensor-8302 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 93.5 | +0.00, +0.02 | -0.13 | 16% | 0 |
| road-sensor-8303 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 1 | 94.4 | -0.16, -0.17 | -0.20 | 16% | 0 |
| road-sensor-8304 | dropout 0.1, evaluation_interval 4, steps 400, 1000 partitions | 1 | 95.7 | -0.08, -0.06 | -0.28 | 16% | 0 |
| road-sensor-8305 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 95.6 | -0.03, -0.01 | -0.08 | 16% | 0 |
| road-sensor-8306 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 1 | 95.3 | -0.17, -0.18 | -0.18 | 16% | 0 |
| road-sensor-8307 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 95.6 | -0.06, -0.04 | -0.07 | 16% | 0 |
| road-sensor-8308 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 1 | 95.7 | -0.18, -0.21 | -0.47 | 24% | 0 |
| road-sensor-8309 | dropout 0.1, evaluation_interval 4, steps 400, 1000 partitions | 1 | 95.5 | -0.04, -0.03 | -0.19 | 16% | 0 |
| road-sensor-8310 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 94.5 | -0.03, -0.09 | -0.23 | 16% | 0 |

### misses

| Cell | Seed | Last step | Split | Gap | The reference moves by at least |
| --- | --- | --- | --- | --- | --- |
| defaults voter-blocks none | 3003 | 160 | test | -1.30 | 1.80 |
| defaults voter-blocks none | 3006 | 130 | validation | -1.20 | 1.40 |
| defaults rare-labels none | 3002 | 200 | validation | -6.87 | 14.25 |
| defaults rare-labels none | 3004 | 220 | validation | -5.70 | 11.51 |
| defaults rare-labels none | 3007 | 280 | test | -8.62 | 25.81 |
| defaults rare-labels none | 3009 | 180 | validation | -7.99 | 14.87 |
| defaults rare-labels none | 3010 | 250 | test | -6.73 | 19.23 |
| models critical-bridges model gcn | 3002 | 350 | validation | -1.25 | 1.84 |
| models critical-bridges model gcn | 3005 | 260 | test | -1.23 | 2.47 |
| models critical-bridges model gcn | 3009 | 360 | validation | -1.57 | 3.20 |
| models critical-bridges model gat | 3001 | 140 | test | -1.27 | 3.45 |
| models critical-bridges model gat | 3007 | 350 | test | -1.24 | 3.55 |
| models critical-bridges model gat | 3008 | 110 | validation | -1.08 | 4.76 |
| models critical-bridges model gat | 3009 | 140 | test | -1.75 | 4.33 |
| models road-small model gcn, layers 5, input_projection on, linear_head on | 3001 | 260 | test | -1.51 | 3.66 |
| models road-small model gcn, layers 5, input_projection on, linear_head on | 3004 | 400 | test | -1.32 | 3.12 |
| large rare-labels-large none | 3001 | 290 | test | -4.35 | 7.06 |
| large rare-labels-large dropout 0.05 | 3001 | 340 | test | -1.55 | 2.43 |
| axes purchases layers 2 | 3003 | 370 | validation | -1.34 | 1.08 |
| axes purchases layers 2 | 3005 | 320 | test | -1.08 | 0.82 |
| axes purchases layers 2 | 3009 | 360 | test | -1.08 | 1.03 |
| axes far-signal steps 2000 | 3002 | 1930 | test | -1.18 | 4.40 |
| axes far-signal steps 2000 | 3010 | 1840 | test | -1.36 | 2.29 |

23 of 1078 jobs miss, and 1 of 345 cells fail.

## The repetition, with seeds from 4001

### defaults

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| hub-citations | none | 3 | 27.6 | +0.22, +0.36 | -0.72 | 92% | 0 |
| relay-ring | none | 3 | 89.3 | +0.14, +0.08 | -0.23 | 78% | 0 |
| class-regions | none | 3 | 78.3 | +0.03, +0.31 | -0.51 | 72% | 0 |
| far-signal | none | 3 | 67.9 | -0.04, +0.04 | -0.40 | 87% | 0 |
| far-signal-half | none | 3 | 68.6 | +0.13, +0.14 | -0.38 | 72% | 0 |
| cora | none | 3 | 71.7 | +0.00, +0.00 | -0.13 | 32% | 0 |

### axes

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | none | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 1 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 4 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 5 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 6 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 7 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 11 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 15 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 20 | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | dropout 0.2 | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | dropout 0.5 | 3 | 65.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.003 | 3 | 69.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.03 | 3 | 68.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | layers 2 | 3 | 13.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | layers 2 | 3 | 64.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | layers 2 | 3 | 61.0 | -0.28, +0.07 | -0.73 | 32% | 0 |
| far-signal | layers 4 | 3 | 69.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 5, dropout 0.1 | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | optimizer whitened | 3 | 73.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | optimizer whitened, steps 300 | 3 | 68.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | 4 partitions | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | 64 partitions | 3 | 69.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.003, 1 partitions | 3 | 69.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 4, 16 partitions, 1 moves to 10 | 3 | 69.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 70.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 88.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | 256 partitions | 3 | 69.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | hidden 256 | 3 | 68.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | steps 2000 | 3 | 66.6 | +0.00, +0.00 | +0.00 | 100% | 0 |

### combinations

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| highcut-small | layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 32 partitions | 3 | 62.6 | -0.16, -0.24 | -0.83 | 52% | 0 |
| cora | layers 4, dropout 0, learning_rate 0.03, steps 800, staleness 8, 32 partitions | 3 | 70.0 | +0.00, +0.00 | -0.27 | 16% | 0 |

0 of 111 jobs miss, and 0 of 37 cells fail.

## The misses beside release 0.3.0

These are the seeds 3004 to 3023. Each pair is 0.4.0, then 0.3.0.

| Graph | Settings | Misses of 20 | Worst gap | Mean final test gap |
| --- | --- | --- | --- | --- |
| voter-blocks | default | 4, 7 | -1.40, -1.70 | +0.19, -0.03 |
| rare-labels | default | 8, 8 | -8.62, -9.29 | +2.01, +1.33 |
| rare-labels-large | hidden 32 | 1, 1 | -9.42, -3.58 | +0.08, +0.02 |
| rare-labels-large | hidden 32, dropout 0.05 | 0, 0 | +0.00, +0.00 | +0.00, +0.00 |
| critical-bridges | GCN | 8, 9 | -1.57, -2.08 | +0.68, +0.55 |
| critical-bridges | GAT | 8, 14 | -1.75, -2.60 | +1.13, +0.94 |
| road-small | GCN with 5 layers | 2, 7 | -1.57, -1.92 | +0.10, -0.14 |
| far-signal | 2,000 steps | 2, 2 | -1.36, -1.16 | -0.05, +0.01 |

## The accuracy of the main job

This is road-sensor with hidden 32 and dropout 0.1. On ten graphs of 1 million nodes, with 16, 64 or 1,000 partitions and 400 or 1,000 steps, the worst gap at any fourth step is -0.07 to -0.47. The final gaps are at least -0.21. Eight jobs have 65 fresh steps, and the others 94 and 104. The generator seeds, 8301 to 8310, played no part in the design.

With dropout 0.4 or 0.5, a job denoises its rows unless the masks raise its loss during the start. All three such jobs on 1 million nodes did, and three of nine on 200,000 nodes; the worst gap was -0.14. With 256 features, hidden 256 and 100,000 nodes, the job stays synchronous.

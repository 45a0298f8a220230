# Reduced formats in stale steps as the default

**Problem.** [Rounding every step](default-rounding.md) cost points on unstable jobs, so the default had become fp32 with 32-bit rows. A stale row already has a far larger error than rounding adds, and only jobs with a stable start use any.

**The wire alone.** On 48 jobs that use stale rows, with hidden 32 and dropout 0 or 0.1, 8-bit rows changed the mean final gap from +0.07 to +0.08 points, the worst gap at any fifth step from -0.88 to -0.90, and the mean count of fresh steps from 174 to 171 of 400.

## Speed

The main job on one Zen 3 host, capped, with generator seed 80263. Commit 30d9b21 and release 0.3.0 alternated, and an independent forward pass gave each accuracy.

| Job | `job_seconds` | Validation accuracy | Fresh steps | Bytes sent | Peak memory of a worker |
|---|---|---|---|---|---|
| The candidates | 120.3, 109.5, 115.0 | 95.99% | 65 | 9.2 GB | 526 MB |
| 0.3.0 | 266.1, 257.9, 267.3 | 96.02% | 129 | 109.8 GB | 664 MB |
| `--staleness 0`, one run | 141.3 | 96.04% | 400 | 19.1 GB | 484 MB |

## The decision rule

This rule was committed before any job with a seed from 3001 ran. One frozen build with all candidates runs every cell, with `--first-seed 3001`. No seed is replaced or omitted.

1. A cell with a miss in the seeds 3001 to 3003 runs the seeds up to 3010. It blocks the change if a missed reference moves by at most a point between 1, 2, 4, 8 and 16 workers, or if its mean final gap on either split is over 2.26 standard errors below zero.
2. The first three seeds selected those cells by the candidates' own misses, so they are reported but do not count against release 0.3.0. Both builds run the 20 seeds from 3004 to 3023 in those cells, each against its own reference. The selection still favors cells in which the candidates are worse.
3. Misses count as more frequent than in 0.3.0 if a one-sided sign test on the seeds in which only one build misses gives p < 0.1 over all those cells, or p < 0.01 in one. Comparing the bare counts would reject an equally good build almost every second time. The counts are reported either way.
4. If anything blocks, its cause is fixed or its candidate is dropped, and every cell that this can affect runs again from seed 4001.

## The check

The matrix ran with int16 and 8-bit stale steps, [the early end of the start](early-end-of-start.md), [denoised rows](denoised-rows.md) and [the reduced guard](guard-ablation.md) together. [Accuracy](../docs/accuracy.md#the-matrix) has the summary.

- Seeds 2001 and 2002 ran before int16 quantized the features and their aggregate as one input. Seeds from 2003 on ran on c8eb7d4c with the new defaults. Each reference is from its job's build.
- **One candidate failed.** With denoised rows, heavy-tailed-counts with dropout 0.4 and layer normalization missed in 2 of 7 seeds, where 0.3.0 stays synchronous. fc6c2d73 keeps such jobs synchronous. That cell and the further seeds of highcut-small with 4 layers ran with it. In other cells it can only replace a stale job by its reference.
- Seven cells have a miss with stale rows. Over 10 seeds they have 19 misses, against 16 with 0.3.0, one of whose 70 jobs did not finish. They were selected by our own misses in the first three seeds; on the other seven, both have 10. No mean is significantly negative. 0.3.0 did not run the other cells.
- Twelve cells with another staleness bound miss without any stale step, so no new default takes part in those misses. They stopped at 6 or 7 of their 10 seeds, which the tables mark as failing.
- Eleven scripts that reproduce earlier accuracy and numerical faults through the command line passed with a new seed. Their worst gap was -0.78.

The matrix had taken about 40 core-hours. It now has no second reference with damping and averaging, none for a job that stays synchronous, and no separate 150-step cells. The main job's graphs each have one of the three partition counts, and nine of them 400 steps instead of 1,000, which is a weaker check of late steps.

## defaults

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | none | 3 | 99.6 | -0.00, +0.00 | -0.01 | 32% | 0 |
| hub-citations | none | 3 | 27.9 | +0.30, +0.07 | -0.66 | 94% | 0 |
| river-network | none | 3 | 68.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | none | 3 | 87.6 | +0.02, -0.03 | -0.46 | 62% | 0 |
| payments | none | 3 | 89.6 | +0.01, -0.04 | -0.28 | 32% | 0 |
| heat-mesh | none | 3 | 87.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| org-chart | none | 3 | 100.0 | +0.00, +0.00 | +0.00 | 32% | 0 |
| relay-ring | none | 3 | 89.0 | +0.08, +0.02 | -0.22 | 68% | 0 |
| keyword-links | none | 3 | 55.5 | +0.10, +0.00 | -0.30 | 55% | 0 |
| supply-tiers | none | 3 | 86.8 | +0.06, +0.03 | -0.27 | 96% | 0 |
| voter-blocks | none | 10 | 39.9 | +0.04, +0.04 | -1.40 | 55% | 2 |
| airport-spokes | none | 3 | 87.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| class-regions | none | 3 | 78.2 | +0.01, -0.00 | -0.33 | 80% | 0 |
| gaussian-weights | none | 3 | 87.1 | +0.05, +0.09 | -0.26 | 32% | 0 |
| heavy-tailed-counts | none | 3 | 77.3 | -0.09, -0.22 | -0.66 | 50% | 0 |
| heavy-tailed-targets | none | 3 | 82.3 | -0.09, +0.01 | -0.29 | 51% | 0 |
| rare-large-values | none | 3 | 87.1 | -0.09, +0.00 | -0.48 | 42% | 0 |
| correlated-columns | none | 3 | 88.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | none | 3 | 96.0 | +3.81, +3.92 | +0.00 | 100% | 0 |
| rare-labels | none | 10 | 42.2 | +0.85, +1.29 | -10.83 | 63% | 8 |
| uncentered-tree | none | 3 | 83.8 | +2.31, +2.31 | -0.62 | 96% | 0 |
| far-signal | none | 3 | 67.7 | -0.07, -0.15 | -0.53 | 87% | 0 |
| far-signal-half | none | 3 | 68.2 | +0.07, +0.07 | -0.36 | 71% | 0 |
| highcut-small | none | 3 | 74.5 | +0.17, +0.16 | -0.17 | 32% | 0 |
| road-small | none | 3 | 88.5 | +0.02, +0.04 | -0.27 | 32% | 0 |
| road-scattered | none | 3 | 71.8 | +0.19, +0.50 | -0.23 | 41% | 0 |
| highcut | none | 3 | 84.3 | +5.75, +5.61 | -0.27 | 66% | 0 |
| road | none | 3 | 97.8 | +0.03, -0.00 | -0.98 | 19% | 0 |
| cora | none | 3 | 76.4 | +0.00, +0.00 | -0.13 | 32% | 0 |
| minesweeper | none | 3 | 84.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| tolokers | none | 3 | 79.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| chameleon-regression | none | 3 | 56.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| amazon-computers | none | 3 | 89.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-sensor-1m | dropout 0.1, 64 partitions | 3 | 94.1 | -0.04, -0.06 | -0.12 | 16% | 0 |
| road-sensor-wide | hidden 256, dropout 0.1, 16 partitions | 3 | 62.4 | +0.00, +0.00 | +0.00 | 100% | 0 |

## raw-data

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gaussian-weights | learning_rate 0.002 | 3 | 86.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | learning_rate 0.002 | 3 | 70.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-targets | learning_rate 0.002 | 3 | 76.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | learning_rate 0.002 | 3 | 85.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | learning_rate 0.002 | 3 | 90.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | learning_rate 0.002 | 3 | 99.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-labels | learning_rate 0.002 | 3 | 47.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | learning_rate 0.002 | 3 | 86.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | learning_rate 0.002, dropout 0.3 | 3 | 82.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | learning_rate 0.002, dropout 0.3 | 3 | 72.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-targets | learning_rate 0.002, dropout 0.3 | 3 | 72.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | learning_rate 0.002, dropout 0.3 | 3 | 81.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | learning_rate 0.002, dropout 0.3 | 3 | 93.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | learning_rate 0.002, dropout 0.3 | 3 | 98.6 | +0.12, +0.12 | +0.00 | 100% | 0 |
| rare-labels | learning_rate 0.002, dropout 0.3 | 3 | 14.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | learning_rate 0.002, dropout 0.3 | 3 | 83.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | dropout 0.3 | 3 | 79.9 | -0.02, +0.14 | -0.22 | 96% | 0 |
| heavy-tailed-counts | dropout 0.3 | 3 | 76.6 | +0.39, +0.27 | -0.54 | 32% | 0 |
| heavy-tailed-targets | dropout 0.3 | 3 | 75.8 | +1.11, +0.84 | +0.00 | 100% | 0 |
| rare-large-values | dropout 0.3 | 3 | 79.1 | +0.07, -0.07 | -0.56 | 97% | 0 |
| correlated-columns | dropout 0.3 | 3 | 88.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | dropout 0.3 | 3 | 92.7 | +1.23, +1.24 | +0.00 | 100% | 0 |
| rare-labels | dropout 0.3 | 3 | 0.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | dropout 0.3 | 3 | 83.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights | optimizer whitened, steps 300 | 3 | 91.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | optimizer whitened, steps 300 | 3 | 89.7 | +0.01, +0.10 | +0.00 | 100% | 0 |
| heavy-tailed-targets | optimizer whitened, steps 300 | 3 | 82.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-large-values | optimizer whitened, steps 300 | 3 | 92.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| correlated-columns | optimizer whitened, steps 300 | 3 | 86.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-columns | optimizer whitened, steps 300 | 3 | 100.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| rare-labels | optimizer whitened, steps 300 | 3 | 64.2 | +0.22, +0.04 | +0.00 | 100% | 0 |
| uncentered-tree | optimizer whitened, steps 300 | 3 | 96.8 | +0.05, -0.03 | -0.10 | 100% | 0 |

## models

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| uncentered-tree | model gcn | 3 | 47.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gcn | 3 | 33.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gcn | 3 | 66.2 | +0.69, +0.52 | -0.65 | 32% | 0 |
| road-small | model gcn | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | model gin | 3 | 48.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gin | 3 | 31.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gin | 3 | 99.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | model gin | 3 | 96.3 | -0.12, -0.13 | -0.67 | 86% | 0 |
| uncentered-tree | model gat | 3 | 48.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gat | 3 | 35.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gat | 10 | 94.1 | +0.55, +0.50 | -5.12 | 92% | 5 |
| road-small | model gat | 3 | 83.4 | +0.07, -0.00 | -0.36 | 90% | 0 |
| uncentered-tree | layers 5, residual on, layer_norm on | 3 | 83.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | layers 5, residual on, layer_norm on | 3 | 72.9 | +0.53, +0.52 | +0.00 | 100% | 0 |
| critical-bridges | layers 5, residual on, layer_norm on | 3 | 99.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | layers 5, residual on, layer_norm on | 3 | 99.5 | +0.01, +0.05 | -0.05 | 38% | 0 |
| uncentered-tree | model gcn, layers 5, input_projection on, linear_head on | 3 | 47.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | model gcn, layers 5, input_projection on, linear_head on | 3 | 31.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | model gcn, layers 5, input_projection on, linear_head on | 3 | 99.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | model gcn, layers 5, input_projection on, linear_head on | 3 | 79.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| uncentered-tree | model gcn, layers 5, input_projection on, linear_head on, dropout 0.3 | 3 | 48.2 | +0.00, +0.00 | +0.00 | 100% | 0 |

## large

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| river-network-large | none | 3 | 72.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments-large | none | 3 | 95.3 | -0.04, -0.03 | -0.33 | 35% | 0 |
| heat-mesh-large | none | 3 | 92.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring-large | none | 3 | 91.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| supply-tiers-large | none | 3 | 89.1 | +0.06, +0.03 | -0.09 | 94% | 0 |
| pipe-pressures-large | none | 3 | 92.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights-large | none | 3 | 97.8 | +0.03, +0.02 | -0.31 | 60% | 0 |
| rare-labels-large | none | 3 | 24.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network-large | dropout 0.05 | 3 | 72.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments-large | dropout 0.05 | 3 | 97.5 | +0.13, +0.13 | -0.09 | 16% | 0 |
| heat-mesh-large | dropout 0.05 | 3 | 92.5 | +0.01, -0.01 | -0.03 | 97% | 0 |
| relay-ring-large | dropout 0.05 | 3 | 91.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| supply-tiers-large | dropout 0.05 | 3 | 89.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| pipe-pressures-large | dropout 0.05 | 3 | 92.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| gaussian-weights-large | dropout 0.05 | 3 | 93.6 | +0.09, +0.15 | -0.13 | 16% | 0 |
| rare-labels-large | dropout 0.05 | 3 | 7.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-sensor-200k | dropout 0.5, 32 partitions | 3 | 94.1 | +0.08, +0.10 | -0.13 | 42% | 0 |
| heat-mesh-large | dropout 0.5, 32 partitions | 3 | 89.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.5, 32 partitions | 3 | 70.5 | +0.01, +0.08 | -0.78 | 55% | 0 |
| road-sensor-200k | dropout 0.4, model gcn, 32 partitions | 3 | 69.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heat-mesh-large | dropout 0.4, model gcn, 32 partitions | 3 | 58.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.4, model gcn, 32 partitions | 3 | 33.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-sensor-200k | dropout 0.4, layer_norm on, 32 partitions | 3 | 97.4 | +0.15, +0.12 | -0.13 | 77% | 0 |
| heat-mesh-large | dropout 0.4, layer_norm on, 32 partitions | 3 | 90.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heavy-tailed-counts | dropout 0.4, layer_norm on, 32 partitions | 10 | 75.6 | +0.00, +0.00 | +0.00 | 100% | 0 |

## axes

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | none | 3 | 69.4 | +0.20, -0.03 | -0.73 | 88% | 0 |
| critical-bridges | none | 3 | 99.3 | +0.00, -0.00 | -0.07 | 32% | 0 |
| river-network | none | 3 | 71.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | none | 3 | 86.7 | +0.00, +0.03 | -0.41 | 43% | 0 |
| highcut-small | none | 3 | 77.2 | -0.13, -0.03 | -0.60 | 36% | 0 |
| road-small | none | 3 | 93.2 | -0.02, -0.08 | -0.39 | 32% | 0 |
| far-signal | staleness 1 | 3 | 69.4 | +0.20, +0.07 | -0.29 | 100% | 0 |
| critical-bridges | staleness 1 | 3 | 99.3 | +0.00, +0.00 | -0.05 | 100% | 0 |
| river-network | staleness 1 | 3 | 71.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | staleness 1 | 3 | 86.7 | +0.00, +0.00 | -0.05 | 100% | 0 |
| highcut-small | staleness 1 | 3 | 77.2 | +0.01, +0.00 | -0.17 | 100% | 0 |
| road-small | staleness 1 | 3 | 93.2 | +0.00, +0.01 | -0.08 | 100% | 0 |
| far-signal | staleness 4 | 3 | 69.4 | +0.24, +0.02 | -0.82 | 91% | 0 |
| critical-bridges | staleness 4 | 3 | 99.3 | -0.01, -0.04 | -0.25 | 32% | 0 |
| river-network | staleness 4 | 7 | 71.1 | +0.10, -0.13 | -1.29 | 100% | **2, fails** |
| purchases | staleness 4 | 3 | 86.7 | -0.02, +0.05 | -0.67 | 47% | 0 |
| highcut-small | staleness 4 | 3 | 77.2 | +0.42, +0.33 | -0.37 | 49% | 0 |
| road-small | staleness 4 | 3 | 93.2 | +0.07, +0.01 | -0.37 | 32% | 0 |
| far-signal | staleness 5 | 3 | 69.4 | +0.42, +0.23 | -0.62 | 86% | 0 |
| critical-bridges | staleness 5 | 3 | 99.3 | -0.01, -0.04 | -0.21 | 33% | 0 |
| river-network | staleness 5 | 7 | 71.1 | +0.30, -0.18 | -1.98 | 100% | **5, fails** |
| purchases | staleness 5 | 3 | 86.7 | -0.09, +0.12 | -0.46 | 51% | 0 |
| highcut-small | staleness 5 | 3 | 77.2 | +0.13, +0.17 | -0.63 | 45% | 0 |
| road-small | staleness 5 | 3 | 93.2 | -0.08, -0.08 | -0.42 | 33% | 0 |
| far-signal | staleness 6 | 3 | 69.4 | +0.18, -0.11 | -0.51 | 85% | 0 |
| critical-bridges | staleness 6 | 3 | 99.3 | -0.04, -0.02 | -0.27 | 33% | 0 |
| river-network | staleness 6 | 7 | 71.1 | -0.13, -0.07 | -2.52 | 100% | **6, fails** |
| purchases | staleness 6 | 3 | 86.7 | -0.17, +0.07 | -0.82 | 44% | 0 |
| highcut-small | staleness 6 | 3 | 77.2 | +0.16, +0.07 | -0.53 | 36% | 0 |
| road-small | staleness 6 | 3 | 93.2 | +0.09, +0.16 | -0.21 | 33% | 0 |
| far-signal | staleness 7 | 3 | 69.4 | +0.57, +0.08 | -0.98 | 87% | 0 |
| critical-bridges | staleness 7 | 3 | 99.3 | -0.08, -0.07 | -0.15 | 34% | 0 |
| river-network | staleness 7 | 7 | 71.1 | -0.02, +0.05 | -1.70 | 100% | **5, fails** |
| purchases | staleness 7 | 3 | 86.7 | -0.09, -0.10 | -0.51 | 44% | 0 |
| highcut-small | staleness 7 | 3 | 77.2 | -0.07, +0.30 | -0.60 | 34% | 0 |
| road-small | staleness 7 | 3 | 93.2 | +0.12, -0.03 | -0.38 | 34% | 0 |
| far-signal | staleness 11 | 3 | 69.4 | +0.73, -0.17 | -0.80 | 91% | 0 |
| critical-bridges | staleness 11 | 3 | 99.3 | -0.04, -0.08 | -0.29 | 33% | 0 |
| river-network | staleness 11 | 3 | 71.1 | +0.00, +0.05 | -0.98 | 100% | 0 |
| purchases | staleness 11 | 3 | 86.7 | -0.10, -0.09 | -0.57 | 47% | 0 |
| highcut-small | staleness 11 | 3 | 77.2 | -0.08, +0.06 | -0.63 | 36% | 0 |
| road-small | staleness 11 | 3 | 93.2 | -0.03, -0.17 | -0.49 | 36% | 0 |
| far-signal | staleness 15 | 3 | 69.4 | -0.13, -0.06 | -0.69 | 70% | 0 |
| critical-bridges | staleness 15 | 3 | 99.3 | -0.02, -0.04 | -0.19 | 34% | 0 |
| river-network | staleness 15 | 7 | 71.1 | +0.10, +0.10 | -1.60 | 84% | **2, fails** |
| purchases | staleness 15 | 3 | 86.7 | -0.02, -0.12 | -0.87 | 47% | 0 |
| highcut-small | staleness 15 | 3 | 77.2 | +0.02, +0.02 | -0.57 | 37% | 0 |
| road-small | staleness 15 | 3 | 93.2 | +0.00, -0.13 | -0.58 | 41% | 0 |
| far-signal | staleness 20 | 3 | 69.4 | -0.11, -0.18 | -0.73 | 70% | 0 |
| critical-bridges | staleness 20 | 3 | 99.3 | -0.01, -0.02 | -0.32 | 35% | 0 |
| river-network | staleness 20 | 3 | 71.1 | +0.10, +0.27 | -0.94 | 100% | 0 |
| purchases | staleness 20 | 3 | 86.7 | +0.03, +0.05 | -0.77 | 47% | 0 |
| highcut-small | staleness 20 | 3 | 77.2 | -0.12, +0.19 | -0.57 | 35% | 0 |
| road-small | staleness 20 | 3 | 93.2 | +0.08, +0.02 | -0.22 | 61% | 0 |
| far-signal | dropout 0.2 | 3 | 70.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | dropout 0.2 | 3 | 99.5 | +0.02, -0.01 | -0.21 | 72% | 0 |
| river-network | dropout 0.2 | 3 | 72.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | dropout 0.2 | 3 | 89.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | dropout 0.2 | 3 | 87.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | dropout 0.2 | 3 | 98.9 | -0.05, -0.02 | -0.21 | 38% | 0 |
| far-signal | dropout 0.5 | 3 | 65.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | dropout 0.5 | 3 | 97.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | dropout 0.5 | 3 | 72.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | dropout 0.5 | 3 | 89.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | dropout 0.5 | 3 | 87.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | dropout 0.5 | 3 | 97.8 | -0.00, -0.02 | -0.18 | 88% | 0 |
| far-signal | learning_rate 0.003 | 3 | 70.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.003 | 3 | 98.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | learning_rate 0.003 | 3 | 71.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.003 | 3 | 87.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | learning_rate 0.003 | 3 | 77.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.003 | 3 | 88.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | learning_rate 0.03 | 3 | 68.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.03 | 3 | 99.9 | +0.00, +0.00 | -0.01 | 32% | 0 |
| river-network | learning_rate 0.03 | 3 | 67.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.03 | 3 | 86.7 | +0.00, -0.02 | -0.41 | 86% | 0 |
| highcut-small | learning_rate 0.03 | 3 | 77.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.03 | 3 | 95.1 | +0.03, -0.01 | -0.18 | 61% | 0 |
| far-signal | layers 2 | 3 | 13.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | layers 2 | 3 | 56.2 | +0.30, -0.10 | -0.65 | 27% | 0 |
| river-network | layers 2 | 3 | 71.9 | +0.38, -0.01 | -0.82 | 18% | 0 |
| purchases | layers 2 | 3 | 63.7 | +0.07, -0.02 | -0.77 | 32% | 0 |
| highcut-small | layers 2 | 3 | 61.4 | -0.32, +0.16 | -0.93 | 32% | 0 |
| road-small | layers 2 | 3 | 85.4 | -0.01, +0.01 | -0.25 | 32% | 0 |
| far-signal | layers 4 | 3 | 68.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | layers 4 | 3 | 99.3 | +0.00, +0.01 | -0.08 | 77% | 0 |
| river-network | layers 4 | 3 | 69.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | layers 4 | 10 | 86.7 | -0.03, -0.05 | -1.13 | 63% | 1 |
| highcut-small | layers 4 | 10 | 82.4 | +0.45, +0.57 | -1.03 | 98% | 1 |
| road-small | layers 4 | 3 | 95.9 | +0.10, -0.08 | -0.66 | 47% | 0 |
| far-signal | staleness 5, dropout 0.1 | 3 | 70.6 | -0.07, -0.22 | -0.71 | 100% | 0 |
| critical-bridges | staleness 5, dropout 0.1 | 3 | 99.7 | +0.00, -0.01 | -0.20 | 78% | 0 |
| river-network | staleness 5, dropout 0.1 | 7 | 71.8 | -0.02, -0.06 | -1.13 | 100% | **1, fails** |
| purchases | staleness 5, dropout 0.1 | 3 | 88.4 | +0.15, -0.05 | -0.41 | 100% | 0 |
| highcut-small | staleness 5, dropout 0.1 | 3 | 86.5 | +0.26, +0.04 | -0.37 | 100% | 0 |
| road-small | staleness 5, dropout 0.1 | 3 | 99.0 | -0.04, -0.01 | -0.41 | 48% | 0 |
| far-signal | optimizer whitened | 3 | 73.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | optimizer whitened | 3 | 99.8 | +0.01, -0.02 | -0.04 | 51% | 0 |
| river-network | optimizer whitened | 3 | 73.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | optimizer whitened | 3 | 89.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | optimizer whitened | 3 | 90.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | optimizer whitened | 3 | 98.8 | -0.10, -0.12 | -0.32 | 81% | 0 |
| far-signal | optimizer whitened, steps 300 | 3 | 68.1 | +0.01, -0.08 | -0.24 | 100% | 0 |
| critical-bridges | optimizer whitened, steps 300 | 3 | 99.7 | +0.01, +0.01 | -0.04 | 50% | 0 |
| river-network | optimizer whitened, steps 300 | 3 | 66.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | optimizer whitened, steps 300 | 3 | 87.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | optimizer whitened, steps 300 | 3 | 88.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | optimizer whitened, steps 300 | 3 | 98.8 | -0.09, -0.06 | -0.26 | 82% | 0 |
| far-signal | 4 partitions | 3 | 69.4 | +0.20, -0.03 | -0.73 | 88% | 0 |
| critical-bridges | 4 partitions | 3 | 99.3 | -0.00, -0.03 | -0.05 | 32% | 0 |
| river-network | 4 partitions | 3 | 71.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 4 partitions | 3 | 86.6 | +0.03, +0.07 | -0.31 | 32% | 0 |
| highcut-small | 4 partitions | 3 | 77.1 | -0.08, -0.30 | -0.40 | 32% | 0 |
| road-small | 4 partitions | 3 | 93.3 | -0.10, +0.02 | -0.25 | 32% | 0 |
| far-signal | 64 partitions | 10 | 69.1 | +0.10, +0.27 | -1.07 | 64% | 1 |
| critical-bridges | 64 partitions | 3 | 99.3 | +0.00, -0.00 | -0.07 | 32% | 0 |
| river-network | 64 partitions | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 64 partitions | 3 | 86.6 | +0.07, -0.07 | -0.36 | 32% | 0 |
| highcut-small | 64 partitions | 3 | 77.1 | +0.22, +0.08 | -0.63 | 35% | 0 |
| road-small | 64 partitions | 3 | 93.2 | +0.05, -0.01 | -0.31 | 32% | 0 |
| far-signal | learning_rate 0.003, 1 partitions | 3 | 69.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | learning_rate 0.003, 1 partitions | 3 | 98.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | learning_rate 0.003, 1 partitions | 3 | 71.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | learning_rate 0.003, 1 partitions | 3 | 86.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | learning_rate 0.003, 1 partitions | 3 | 77.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | learning_rate 0.003, 1 partitions | 3 | 88.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | staleness 4, 16 partitions, 1 moves to 10 | 3 | 69.2 | +0.33, +0.13 | -0.49 | 100% | 0 |
| far-signal | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 70.6 | +0.11, +0.21 | -0.56 | 97% | 0 |
| critical-bridges | staleness 4, 16 partitions, 1 moves to 10 | 3 | 99.3 | +0.02, -0.01 | -0.21 | 32% | 0 |
| critical-bridges | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 99.8 | -0.01, -0.02 | -0.17 | 56% | 0 |
| river-network | staleness 4, 16 partitions, 1 moves to 10 | 7 | 71.2 | -0.05, -0.35 | -1.29 | 100% | **5, fails** |
| river-network | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 71.9 | +0.18, -0.07 | -0.66 | 81% | 0 |
| purchases | staleness 4, 16 partitions, 1 moves to 10 | 3 | 86.8 | +0.07, +0.15 | -0.67 | 32% | 0 |
| purchases | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 88.7 | +0.09, +0.07 | -0.46 | 93% | 0 |
| highcut-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 77.2 | +0.38, +0.36 | -0.43 | 49% | 0 |
| highcut-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 86.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | staleness 4, 16 partitions, 1 moves to 10 | 3 | 93.2 | +0.09, +0.03 | -0.34 | 32% | 0 |
| road-small | dropout 0.1, 16 partitions, 10 moves to 16 | 3 | 99.0 | -0.02, -0.02 | -0.31 | 42% | 0 |
| far-signal | 256 partitions | 3 | 69.8 | -0.03, +0.22 | -0.69 | 68% | 0 |
| critical-bridges | 256 partitions | 3 | 99.3 | +0.00, -0.00 | -0.04 | 32% | 0 |
| river-network | 256 partitions | 3 | 70.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | 256 partitions | 3 | 86.5 | +0.05, +0.07 | -0.46 | 32% | 0 |
| highcut-small | 256 partitions | 3 | 77.1 | +0.06, -0.09 | -0.67 | 36% | 0 |
| road-small | 256 partitions | 3 | 93.2 | +0.06, -0.03 | -0.39 | 32% | 0 |
| far-signal | hidden 256 | 3 | 69.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | hidden 256 | 3 | 99.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 256 | 3 | 66.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | hidden 256 | 3 | 88.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | hidden 256 | 3 | 72.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | hidden 256 | 3 | 73.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | steps 2000 | 3 | 66.9 | -0.02, +0.00 | -0.73 | 95% | 0 |
| critical-bridges | steps 2000 | 3 | 99.4 | +0.02, +0.00 | -0.07 | 6% | 0 |
| river-network | steps 2000 | 3 | 66.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| purchases | steps 2000 | 3 | 86.5 | +0.05, +0.14 | -0.57 | 84% | 0 |
| highcut-small | steps 2000 | 3 | 76.4 | -0.04, +0.06 | -0.60 | 7% | 0 |
| road-small | steps 2000 | 3 | 94.2 | +0.03, -0.05 | -0.42 | 6% | 0 |

## ablations

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| far-signal | guard off | 3 | 69.4 | +0.78, +0.99 | -8.47 | 0% | 0 |
| far-signal-half | guard off | 3 | 69.5 | +0.04, -0.35 | -3.38 | 0% | 0 |
| river-network | guard off | 3 | 71.1 | +0.19, +0.78 | -14.69 | 0% | 0 |
| purchases | guard off | 3 | 86.7 | +0.39, +0.26 | -7.82 | 0% | 0 |
| far-signal | guard off, correction off | 3 | 69.4 | -23.76, -22.94 | -58.22 | 0% | 0 |
| far-signal-half | guard off, correction off | 3 | 69.5 | -3.47, -3.36 | -39.91 | 0% | 0 |
| river-network | guard off, correction off | 3 | 71.1 | +0.72, +0.37 | -34.52 | 0% | 0 |
| purchases | guard off, correction off | 3 | 86.7 | -12.23, -12.03 | -42.15 | 0% | 0 |
| far-signal | guard off, layers 4 | 3 | 68.4 | -9.01, -8.47 | -30.96 | 0% | 0 |
| far-signal-half | guard off, layers 4 | 3 | 68.5 | -1.98, -2.57 | -14.53 | 0% | 0 |
| river-network | guard off, layers 4 | 3 | 69.8 | +0.84, +0.91 | -25.90 | 0% | 0 |
| purchases | guard off, layers 4 | 3 | 86.8 | +0.48, -0.14 | -2.62 | 0% | 0 |
| far-signal | guard off, precision fp32 | 3 | 69.4 | -0.14, +0.47 | -8.27 | 0% | 0 |
| far-signal-half | guard off, precision fp32 | 3 | 69.5 | +0.07, -1.07 | -4.58 | 0% | 0 |
| river-network | guard off, precision fp32 | 3 | 71.1 | +0.38, +0.24 | -16.83 | 0% | 0 |
| purchases | guard off, precision fp32 | 3 | 86.7 | +0.15, +0.07 | -3.76 | 0% | 0 |
| far-signal | guard off, wire_bits 32 | 3 | 69.4 | +0.53, -0.30 | -8.98 | 0% | 0 |
| far-signal-half | guard off, wire_bits 32 | 3 | 69.5 | +0.30, -0.40 | -4.40 | 0% | 0 |
| river-network | guard off, wire_bits 32 | 3 | 71.1 | +0.26, +0.25 | -17.72 | 0% | 0 |
| purchases | guard off, wire_bits 32 | 3 | 86.7 | -1.56, -0.87 | -3.29 | 0% | 0 |

## combinations

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| critical-bridges | hidden 256, layers 3, dropout 0.5, learning_rate 0.003, steps 150, staleness 8, 16 partitions | 3 | 99.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| hub-citations | hidden 128, layers 3, dropout 0, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 29.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 6 | 68.7 | +0.15, -0.06 | -1.67 | 100% | **5, fails** |
| purchases | layers 2, dropout 0.2, learning_rate 0.003, steps 150, staleness 20, 16 partitions | 3 | 72.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| payments | layers 4, dropout 0.1, learning_rate 0.003, steps 250, staleness 8, 8 partitions | 3 | 91.9 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heat-mesh | layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 7 | 91.8 | +0.17, +0.18 | -1.72 | 100% | **3, fails** |
| org-chart | layers 2, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 16 partitions | 3 | 92.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 8 partitions | 3 | 90.6 | +0.00, +0.00 | +0.00 | 100% | 0 |
| keyword-links | hidden 128, layers 2, dropout 0.2, learning_rate 0.003, steps 250, staleness 20, 4 partitions | 3 | 55.6 | -0.02, -0.07 | -0.22 | 100% | 0 |
| supply-tiers | hidden 64, layers 4, dropout 0.3, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 3 | 74.8 | +2.11, +2.18 | -0.60 | 100% | 0 |
| voter-blocks | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 8, 8 partitions | 3 | 42.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| airport-spokes | hidden 64, layers 2, dropout 0.5, learning_rate 0.003, steps 800, staleness 8, 32 partitions | 3 | 90.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| class-regions | hidden 64, layers 2, dropout 0.2, learning_rate 0.01, steps 800, staleness 8, 16 partitions | 3 | 74.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 20, 16 partitions | 3 | 69.0 | +0.23, -0.19 | -0.76 | 100% | 0 |
| far-signal-half | hidden 64, layers 3, dropout 0, learning_rate 0.003, steps 150, staleness 20, 4 partitions | 3 | 70.3 | +0.06, -0.12 | -0.42 | 100% | 0 |
| highcut-small | hidden 256, layers 3, dropout 0.2, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 81.2 | +0.00, +0.00 | +0.00 | 100% | 0 |
| road-small | hidden 256, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 93.1 | +0.11, +0.11 | -0.12 | 86% | 0 |
| road-scattered | layers 2, dropout 0.2, learning_rate 0.01, steps 2000, staleness 4, 16 partitions | 3 | 90.0 | +0.06, -0.07 | -0.60 | 100% | 0 |
| cora | hidden 128, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 20, 4 partitions | 10 | 75.3 | +0.97, +1.03 | -1.33 | 96% | 1 |
| minesweeper | hidden 128, layers 2, dropout 0.5, learning_rate 0.003, steps 250, staleness 8, 32 partitions | 3 | 85.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| tolokers | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 250, staleness 8, 16 partitions | 3 | 80.8 | +0.00, +0.00 | +0.00 | 100% | 0 |
| chameleon-regression | layers 2, dropout 0, learning_rate 0.01, steps 2000, staleness 20, 4 partitions | 3 | 49.2 | +0.01, -0.03 | -0.07 | 100% | 0 |
| amazon-computers | layers 2, dropout 0.3, learning_rate 0.03, steps 250, staleness 4, 4 partitions | 3 | 52.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| critical-bridges | hidden 128, layers 2, dropout 0.3, learning_rate 0.01, steps 150, staleness 8, 32 partitions | 3 | 64.4 | +0.01, -0.12 | -0.32 | 93% | 0 |
| hub-citations | hidden 64, layers 2, dropout 0, learning_rate 0.01, steps 150, staleness 8, 16 partitions | 3 | 30.1 | +0.00, +0.00 | +0.00 | 100% | 0 |
| river-network | hidden 64, layers 3, dropout 0.3, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 3 | 71.8 | -0.08, -0.14 | -0.76 | 100% | 0 |
| purchases | hidden 256, layers 2, dropout 0, learning_rate 0.03, steps 250, staleness 8, 4 partitions | 3 | 66.8 | -0.00, -0.02 | -0.15 | 52% | 0 |
| payments | hidden 64, layers 3, dropout 0.1, learning_rate 0.003, steps 150, staleness 8, 32 partitions | 3 | 89.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| heat-mesh | layers 2, dropout 0.2, learning_rate 0.03, steps 800, staleness 8, 16 partitions | 3 | 78.4 | +0.00, +0.00 | +0.00 | 100% | 0 |
| org-chart | layers 2, dropout 0.1, learning_rate 0.01, steps 400, staleness 4, 16 partitions | 3 | 100.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| relay-ring | hidden 256, layers 2, dropout 0.1, learning_rate 0.003, steps 150, staleness 4, 4 partitions | 3 | 91.0 | +0.00, +0.00 | +0.00 | 100% | 0 |
| keyword-links | hidden 128, layers 2, dropout 0.1, learning_rate 0.03, steps 150, staleness 8, 4 partitions | 3 | 55.2 | +0.20, +0.25 | -0.22 | 86% | 0 |
| supply-tiers | hidden 256, layers 2, dropout 0.3, learning_rate 0.03, steps 150, staleness 20, 32 partitions | 3 | 24.7 | +0.00, +0.00 | +0.00 | 100% | 0 |
| voter-blocks | layers 4, dropout 0.1, learning_rate 0.03, steps 250, staleness 8, 32 partitions | 3 | 51.5 | +0.00, +0.00 | +0.00 | 100% | 0 |
| airport-spokes | hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 7 | 87.6 | +0.07, +0.02 | -1.94 | 100% | **4, fails** |
| class-regions | layers 3, dropout 0.3, learning_rate 0.03, steps 150, staleness 8, 8 partitions | 3 | 84.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| far-signal | layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 6 | 45.6 | -0.60, -0.58 | -3.13 | 100% | **6, fails** |
| far-signal-half | hidden 128, layers 3, dropout 0, learning_rate 0.03, steps 150, staleness 8, 32 partitions | 3 | 25.3 | +0.00, +0.00 | +0.00 | 100% | 0 |
| highcut-small | layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 8, 32 partitions | 3 | 63.0 | -0.17, -0.12 | -0.67 | 52% | 0 |
| road-small | hidden 64, layers 2, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 16 partitions | 3 | 87.4 | -0.17, -0.10 | -0.39 | 77% | 0 |
| road-scattered | hidden 128, layers 3, dropout 0.5, learning_rate 0.003, steps 250, staleness 20, 16 partitions | 3 | 95.3 | -0.01, +0.00 | -0.23 | 100% | 0 |
| cora | layers 4, dropout 0, learning_rate 0.03, steps 800, staleness 8, 32 partitions | 3 | 64.8 | +0.00, +0.00 | -0.13 | 16% | 0 |
| minesweeper | hidden 128, layers 2, dropout 0.1, learning_rate 0.003, steps 400, staleness 4, 8 partitions | 3 | 85.1 | +0.01, -0.04 | -0.08 | 100% | 0 |
| tolokers | layers 2, dropout 0.5, learning_rate 0.01, steps 800, staleness 20, 16 partitions | 3 | 80.2 | +0.03, -0.01 | -0.34 | 100% | 0 |
| chameleon-regression | hidden 256, layers 2, dropout 0, learning_rate 0.01, steps 250, staleness 4, 4 partitions | 3 | 57.5 | +0.00, +0.00 | -0.00 | 100% | 0 |
| amazon-computers | layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 6 | 86.5 | +2.85, +2.72 | -2.80 | 100% | **6, fails** |

## last-steps

| Graph | Settings | Seeds | Synchronous | Mean final gap: validation, test | Worst gap | Fresh steps | Misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| road-sensor-8301 | dropout 0.1, evaluation_interval 4, steps 1000, 64 partitions | 1 | 96.8 | -0.07, -0.03 | -0.24 | 6% | 0 |
| road-sensor-8302 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 2 | 93.5 | -0.07, -0.06 | -0.21 | 16% | 0 |
| road-sensor-8303 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 2 | 95.2 | -0.06, -0.04 | -0.18 | 16% | 0 |
| road-sensor-8304 | dropout 0.1, evaluation_interval 4, steps 400, 1000 partitions | 1 | 95.9 | -0.07, -0.03 | -0.21 | 16% | 0 |
| road-sensor-8305 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 96.1 | -0.01, +0.04 | -0.08 | 16% | 0 |
| road-sensor-8306 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 1 | 95.7 | -0.03, -0.07 | -0.10 | 16% | 0 |
| road-sensor-8307 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 95.8 | +0.01, +0.03 | -0.17 | 16% | 0 |
| road-sensor-8308 | dropout 0.1, evaluation_interval 4, steps 400, 64 partitions | 1 | 96.0 | -0.08, -0.07 | -0.25 | 16% | 0 |
| road-sensor-8309 | dropout 0.1, evaluation_interval 4, steps 400, 1000 partitions | 1 | 95.6 | -0.10, -0.06 | -0.16 | 16% | 0 |
| road-sensor-8310 | dropout 0.1, evaluation_interval 4, steps 400, 16 partitions | 1 | 94.5 | -0.01, +0.01 | -0.07 | 16% | 0 |

## misses

| Cell | Seed | Last step | Split | Gap | The reference moves by at least |
| --- | --- | --- | --- | --- | --- |
| defaults voter-blocks none | 2003 | 140 | test | -1.20 | 1.60 |
| defaults voter-blocks none | 2008 | 160 | test | -1.40 | 1.50 |
| defaults rare-labels none | 2001 | 290 | validation | -6.09 | 6.78 |
| defaults rare-labels none | 2002 | 300 | validation | -7.12 | 21.69 |
| defaults rare-labels none | 2004 | 240 | validation | -6.89 | 35.24 |
| defaults rare-labels none | 2006 | 190 | test | -5.58 | 28.99 |
| defaults rare-labels none | 2007 | 180 | validation | -4.24 | 23.07 |
| defaults rare-labels none | 2008 | 360 | test | -3.65 | 33.15 |
| defaults rare-labels none | 2009 | 350 | test | -9.13 | 21.14 |
| defaults rare-labels none | 2010 | 260 | test | -10.83 | 13.75 |
| models critical-bridges model gat | 2001 | 150 | test | -1.05 | 4.88 |
| models critical-bridges model gat | 2003 | 140 | validation | -1.31 | 4.20 |
| models critical-bridges model gat | 2004 | 100 | validation | -5.12 | 4.65 |
| models critical-bridges model gat | 2006 | 140 | validation | -2.01 | 3.92 |
| models critical-bridges model gat | 2010 | 100 | test | -1.21 | 1.83 |
| axes river-network staleness 4 | 2002 | 390 | validation | -1.04 | 1.13 |
| axes river-network staleness 4 | 2005 | 400 | test | -1.29 | 1.54 |
| axes river-network staleness 5 | 2001 | 290 | validation | -1.38 | 1.26 |
| axes river-network staleness 5 | 2002 | 390 | validation | -1.98 | 1.13 |
| axes river-network staleness 5 | 2003 | 200 | validation | -1.10 | 1.26 |
| axes river-network staleness 5 | 2004 | 150 | test | -1.07 | 1.26 |
| axes river-network staleness 5 | 2007 | 320 | test | -1.10 | 1.42 |
| axes river-network staleness 6 | 2001 | 290 | validation | -1.92 | 1.26 |
| axes river-network staleness 6 | 2002 | 270 | test | -1.23 | 1.13 |
| axes river-network staleness 6 | 2004 | 290 | validation | -1.42 | 1.26 |
| axes river-network staleness 6 | 2005 | 360 | test | -2.52 | 1.54 |
| axes river-network staleness 6 | 2006 | 320 | validation | -1.35 | 1.42 |
| axes river-network staleness 6 | 2007 | 320 | test | -1.35 | 1.42 |
| axes river-network staleness 7 | 2002 | 200 | validation | -1.01 | 1.13 |
| axes river-network staleness 7 | 2004 | 290 | validation | -1.35 | 1.26 |
| axes river-network staleness 7 | 2005 | 330 | test | -1.70 | 1.54 |
| axes river-network staleness 7 | 2006 | 220 | validation | -1.26 | 1.42 |
| axes river-network staleness 7 | 2007 | 310 | test | -1.13 | 1.42 |
| axes river-network staleness 15 | 2001 | 380 | test | -1.13 | 1.26 |
| axes river-network staleness 15 | 2005 | 300 | test | -1.60 | 1.54 |
| axes purchases layers 4 | 2001 | 260 | test | -1.13 | 1.60 |
| axes highcut-small layers 4 | 2003 | 250 | validation | -1.03 | 26.53 |
| axes river-network staleness 5, dropout 0.1 | 2003 | 360 | test | -1.13 | 0.94 |
| axes far-signal 64 partitions | 2002 | 190 | test | -1.07 | 1.16 |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 2001 | 290 | validation | -1.13 | 1.26 |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 2002 | 230 | validation | -1.10 | 1.13 |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 2004 | 290 | validation | -1.01 | 1.26 |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 2006 | 310 | validation | -1.29 | 1.42 |
| axes river-network staleness 4, 16 partitions, 1 moves to 10 | 2007 | 360 | validation | -1.13 | 1.42 |
| combinations river-network hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 2001 | 210 | test | -1.01 | 1.04 |
| combinations river-network hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 2002 | 180 | test | -1.16 | 1.07 |
| combinations river-network hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 2003 | 210 | test | -1.07 | 1.54 |
| combinations river-network hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 2004 | 240 | validation | -1.67 | 1.26 |
| combinations river-network hidden 128, layers 3, dropout 0.1, learning_rate 0.03, steps 250, staleness 20, 32 partitions | 2006 | 150 | test | -1.51 | 1.38 |
| combinations heat-mesh layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 2001 | 400 | test | -1.17 | 1.25 |
| combinations heat-mesh layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 2003 | 430 | validation | -1.72 | 1.29 |
| combinations heat-mesh layers 4, dropout 0.2, learning_rate 0.03, steps 800, staleness 20, 4 partitions | 2007 | 290 | test | -1.56 | 6.42 |
| combinations cora hidden 128, layers 3, dropout 0.1, learning_rate 0.01, steps 150, staleness 20, 4 partitions | 2001 | 110 | validation | -1.33 | 2.40 |
| combinations airport-spokes hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 2001 | 300 | test | -1.06 | 1.06 |
| combinations airport-spokes hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 2002 | 310 | test | -1.76 | 1.05 |
| combinations airport-spokes hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 2003 | 170 | validation | -1.08 | 1.56 |
| combinations airport-spokes hidden 64, layers 3, dropout 0, learning_rate 0.01, steps 400, staleness 4, 4 partitions | 2005 | 290 | validation | -1.94 | 1.17 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2001 | 140 | validation | -1.71 | 2.27 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2002 | 150 | test | -1.04 | 2.56 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2003 | 370 | validation | -2.40 | 4.51 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2004 | 110 | test | -1.11 | 2.31 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2005 | 370 | validation | -3.13 | 1.96 |
| combinations far-signal layers 4, dropout 0.5, learning_rate 0.03, steps 400, staleness 20, 4 partitions | 2006 | 250 | validation | -1.60 | 2.51 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2001 | 190 | validation | -2.18 | 5.53 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2002 | 110 | test | -2.80 | 6.15 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2003 | 180 | validation | -2.51 | 2.25 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2004 | 130 | validation | -1.74 | 10.25 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2005 | 120 | test | -2.58 | 1.82 |
| combinations amazon-computers layers 3, dropout 0.2, learning_rate 0.01, steps 250, staleness 20, 16 partitions | 2006 | 170 | validation | -1.38 | 2.07 |

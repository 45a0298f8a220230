# Tuning the 8-bit step

**Superseded** by [int16](int16.md).

## Problem

On the main job's machines the [8-bit kernels](int8.md) took 44 ms per step, of a training thread's 56. The goal was 25 to 35% less. **The result is 14% less.**

## Method

`model_step --halo-outputs --dataset D --workers 16`, where D is a road-sensor graph of 5 million nodes: 310,691 owned and 103,378 halo rows. The Zen 5 host ran at a load of 150 to 580. All candidates ran at the same time on each of four cores, and the medians of their CPU time per step were compared, or their timer samples by function. Two copies of one program agreed within 1%. Figures are percent of the old step unless they say otherwise.

## What limits the step

| Microbenchmark, fastest run unless stated | Time |
|---|---|
| One `vpdpbusd` in a block of 8 x 2, 4 x 4, 6 x 4 or 12 x 2 vectors | 0.17 ns; up to 0.36 with a busy sibling |
| The same with broadcasts from memory operands | 0.20 ns |
| One aggregated entry in the level 1 cache | 0.21 ns |
| A row's aggregation and product with its data in level 1; level 2; memory (medians) | 11; 12.6; 17 ns |
| One core reading memory (medians) | 15 to 18 GB/s |

With the halo's first layer, a node needs about 200 `vpdpbusd`, 46 entries and, by count, 950 bytes. That is 35 to 70 ns of products, 10 ns of aggregation and, if perfectly overlapped, 55 ns of memory traffic. The step took 120 to 200 ns, depending on the neighbors. The products already ran near their limit. No other item had more than 7% to give.

## Changes, each by itself

A gain is the change in the samples of the functions concerned, so a stall that moved elsewhere can inflate it.

| Change | Gain |
|---|---|
| Tiles of 256 rows, from 32,768 rows and up to width 128. They had gained nothing before, because the weight gradient prefetched per block and so covered only half of such a tile. At width 256 they gain under 1%. | 4.7 |
| Entries and the surplus of a tile's source rows go through the prefetch queue, and rows that share a cache line are listed once. Aggregation had issued most of a pass's cache misses in a third of its time. It fell from 23.7 to 17.5, and the products rose by about 2. | 4 |
| The input gradient's mask and range are taken on bytes, and the first bias gradient from the packed codes; codes are packed two rows at a time | 1.5 in that product, less 1 for the range pass |
| Per-row arrays go through the queue, and elementwise kernels drain it | 1 |
| Contiguous rows are interleaved with whole-vector loads | 0.5 |
| Dropout hashes 16 rows stage by stage | 0.4 |
| Softmax reduces 16 rows together | 0.3 |

| Shape | New time over old |
|---|---|
| The partition above, 8 runs | 0.86 (0.84 to 0.89) |
| The same limited to AVX2, 4 runs | 0.91 (0.87 to 0.95) |
| A job of 400 steps on 1.25 million nodes and 4 workers, one run each, 40 minutes apart | 107 against 131 CPU seconds |
| Idle Zen 3, medians of 4 alternating runs' fastest steps: hidden 32; hidden 64; power law; width 256 | 0.96; 0.98; 0.97; 1.00 |
| The same in fp32, and GraphSAGE, GCN, GIN and GAT in bf16 | 0.98 to 1.01 |

Against 0.1.0 on the synthetic partition, by the median wall time of steps on a shared core, 4 runs each: 1.87 to 1.92 at hidden 32, 1.51 to 1.71 at hidden 64, 1.99 to 2.15 at width 256, 1.51 to 1.64 on the power-law graph, and 1.84 to 2.10 at hidden 32 with AVX2. By this method the old kernels scored 1.56 to 1.64 at hidden 32, not the 1.75 to 1.84 of [int8.md](int8.md), whose samples include evaluations.

On road-sensor with 200,000 nodes and 4 partitions, the final accuracy changed by +0.04 ± 0.03 points over 8 seeds. The compile time of the six kernel files concerned grew by about 3%.

## What did not help

| Attempt | Result |
|---|---|
| The first guess: shorter epilogues alone | 0. A separate range pass and a loop that GCC did not unroll, despite its pragma, took the gain back. |
| 16-bit entries into a gathered copy of the tile's distinct rows, widened to 16 bits; kept as bytes (microbenchmark) | 20.3 and 19.0 ns per row against 19.8 |
| Long prefetches into level 2, with short ones into level 1 for the entries | 1.8% slower |
| Short prefetches in row products and in packing; other prefetch rates per kernel | Within 0.6, or slower. The stalls moved to the next kernel. |
| Non-temporal stores of activations | 1% slower |
| Unrolling the aggregation or a narrow product further; `-fschedule-insns`; converting 8 rows stage by stage | Within 1 |
| One prefetch burst per slice where every entry is prefetched, which removes a branch from the inner loop | 0, and 7 to 9% slower on the power-law graph |

## Gains that were left out

- **A cheaper dropout hash: 2%.** One 16-bit multiplication of the node's hash by an odd multiplier per column and key replaced the second hash. Checkpoints of 0.1.0 need the old masks, so only int8 could use it. Its gradients then differed from fp32's by 8 to 15% on a test graph, where they are otherwise within 5%. That noise would enter every comparison with synchronous training, `halograph compare` included.
- **Requantizing a row's own gradient in 16 bits: about 1%.** It is exact only for integer degrees below 256, so the fp32 version would have stayed beside it.
- **Not writing the fp32 rows that the exchange does not read: at most 1%,** measured by writing none. A stale pass reads about 5% of them, which would have to be computed again.

## Other commands

`python -m bench.compare_versions` found `predict` 3 to 8% slower than in 0.1.0 on 300,000 nodes. A job without steps built its training layers, transposes and 8-bit features included, and then replaced them for the final evaluation. It now builds only the latter. `export` seemed 17% slower there, but 30 exports of 1.25 million nodes took equal CPU time. About a quarter of it went to `fmt` for the prediction table, which no longer parses format strings.

CPU time of whole commands, relative to 0.1.0, on four cores of a loaded Zen 5 (`python -m bench.compare_versions`). Jobs have 100 steps and 2 workers.

| Nodes | GraphSAGE | GCN | GAT | GIN | Regression | Power law | `predict` | `export` |
|---|---|---|---|---|---|---|---|---|
| 5,000, median of 7 | 0.87 | 1.00 | 0.96 | 0.92 | 0.80 | 0.83 | 1.06 | 1.03 |
| 300,000, median of 3 | 0.63 | 0.97 | 0.97 | 1.08 | 0.51 | 0.50 | 0.81 | 0.89 |

GIN pays for its default layer normalization; with `--layer-norm=off` the large job takes 0.77.

| Ratio to 0.1.0: CPU time; wall time | 5,000 nodes, 7 alternating runs | 300,000 nodes, 3 simultaneous runs |
|---|---|---|
| `predict` | 1.06 (0.94 to 1.12); 1.06 (0.73 to 7.35) | 0.81 (0.77 to 0.82); 0.90 (0.90 to 0.99) |
| `export`, of 0.12 and 0.21 s | 1.03 (0.90 to 1.12); 1.16 (0.98 to 1.29) | 0.89 (0.83 to 0.98); 1.13 (0.92 to 1.16) |
| GIN | 0.92 (0.88 to 1.04); 1.02 (0.79 to 1.29) | 1.08 (1.08 to 1.10); 1.01 (0.98 to 1.13) |
| Python: GCN | 1.04 (0.89 to 1.19); 1.05 (0.83 to 3.65) | 1.03 (1.00 to 1.03); 1.01 (1.00 to 1.01) |
| Python: predict | 1.04 (0.95 to 1.18); 1.05 (0.36 to 1.30) | 0.82 (0.81 to 0.83); 0.91 (0.72 to 0.91) |
| Python: export | 1.08 (0.75 to 1.44); 1.14 (0.82 to 1.48) | 0.98 (0.96 to 1.06); 1.00 (0.93 to 1.07) |

`export` waits about 20 ms longer in each of four comparisons; the cause was not found. GIN's new layer normalization and its conversions take about a quarter of the job. The ratio hides most of that, because 0.1.0 repeated 32 steps after its guard intervened. The job ends at 71.4% instead of 61.0%. The normalization's kernels were not tuned.

# Activation recomputation, and the memory of deep models

## Problem

Release 0.3.0 planned 249 GiB per worker for 16 layers of width 128 with residual connections and layer normalization (300 million nodes, 256 features, 64 workers), and 228 GiB with a checkpoint of 24 GiB for 3 layers of width 256 on 1 billion nodes. The targets were 128, 160 and 5.

The terms of `plan`, in GiB, for the worker with the largest halo, with int16 stale steps and 8-bit rows:

| | 16 layers, before | 16 layers | With recomputation | 3 layers, 1 billion nodes |
|---|---|---|---|---|
| Activations and normalized rows | about 79 | 61.8 | 15.6 | 42.1 |
| Caches and senders' references, in bf16 | 25.6 | 25.6 | 25.6 | 12.2 |
| The snapshot and the predictors | 12.4 | 12.4 | 12.4 | 3.4 |
| Features and their aggregate | 12.6 | 12.6 | 12.6 | 42.1 |
| Edges | 1.2 | 1.2 | 1.2 | 4.1 |
| Frames, output layers, indices | about 6 | 5.5 | 5.2 | 13.6 |
| Total | 137.1 | 119.1 | 72.6 | 117.5 |
| Reserved, which assumes fp32 stale steps and the worst split | 159.0 | 158.3 | 88.0 | 165.3 |

The 3-layer targets needed no work here: computed first-layer halo rows, the mask of the last point and 8-bit rows had already given 118 GiB and a checkpoint of 3.6. With fp32 and 32-bit rows they gave 145 and 7.1.

## Without recomputation: 137 to 119 GiB

int16 rows use half of each fp32 buffer, but the other half stayed resident, because fresh steps and every evaluation wrote it. Evaluations now alternate between two buffers, and a stale period begins by releasing the unused halves, before the caches are touched. On 200,000 nodes and 3 workers the peak fell from 1,778 to 1,514 MiB, with the same weights. Jobs without steps also need only two buffers.

## Built-in layers

| Option | Buffers for 15 points, calculated | Why not |
|---|---|---|
| Keep every third layer's activations | 28 GiB | A segment holds both activations and normalized rows |
| Keep all normalized rows, and derive the activations from them | 40 GiB | It repeats no layer, but leaves 0.7 of the job's memory |
| **The same with binomial checkpointing of the normalized rows** | 16 GiB: 4 normalized and 2 activation buffers | Chosen |

The schedule takes the fewest buffers for which the layers run less than twice on average. Without layer normalization it keeps 5 of 15 activation buffers.

Halo rows never travel again. A stale step reads its cache once more, which no frame changes within a pass. A fresh step keeps a copy of what it received, while it has no caches. Denoised int16 rows are rounded before and after dropout, so a restore repeats both roundings.

## Programs

The pass works on the finished schedule and repeats slices of its stages. Cloning values in the graph was rejected on reading: every backward value would need a clone too. A repeated `fetch_halo` reads the cache in a stale step, and is exchanged again in a fresh one. Keeping every fetched value instead would leave a buffer per layer, and `--pre-norm` has only 18 for 16 layers.

## Measurements

16 layers, stale steps, road-sensor with 32 features, 200,000 nodes and 3 workers unless stated. Every pair had the same weights. The host's load was 40 to over 1,000, so times are rough.

| Model | Peak MiB: off, on | Ratio | Time ratio |
|---|---|---|---|
| Residual and layer norm, width 128 | 1,431; 788 | 0.55 | Median step: 1.05 to 1.66 in nine alternating pairs, median 1.26; four were above 1.4 |
| The same, 256 features, 1.06 million nodes on each of 2 workers | 20,607; 10,280 | 0.50 | 1.26, one pair |
| The same in fresh steps | 20,203; 7,802 | 0.39 | 1.19 in user CPU time, one pair |
| `model_step`, 100,000 nodes: int16 stale; fp32 fresh | | 0.33; 0.37 | CPU time, two pairs: 1.28 and 1.33; 1.13 and 1.21 |
| No layer norm, width 128 | 924; 709 | **0.77** | 1.06, one pair |
| `--pre-norm`, width 64 | 676; 471 | **0.70** | 1.08 to 1.55 in three pairs |
| `gatv2`, width 32 | 1,186; 402 | 0.34 | 1.20 to 1.43 in three pairs |

The target of 0.6 is missed where the caches are most of the rest, and by `plan` at full size, with 0.61.

`plan` over the measured value, with 8-bit rows:

| Job | Memory | Bytes of a stale and a fresh step | Checkpoint |
|---|---|---|---|
| 5 million nodes, width 32, 16 workers | 1.06 | 1.00; 1.00 | 1.01 |
| 1 million nodes, 256 features, width 256, 16 workers | 1.01 | 1.00; 1.00 | 20.4 MB for a cache piece of 16.1 MB and 4.3 MB planned for the model |
| 2 million nodes, 5 layers of width 64, 16 workers | 1.01 | 1.00; 1.00 | 1.02 |
| 16 layers, partitions of 1.06 million nodes (20 GiB) | 1.05; 1.08 with recomputation | 1.00; 1.00 | 1.00 |
| Width 256, partitions of 2.56 million nodes (14 GiB) | 1.06 | 1.01; not measured | 1.01 |

The last two have 23% and 16% of the real partitions' nodes, and half their halo share. A job that never leaves fresh mode needs much less than planned.

With few activations left, an older error showed: on 6,400 nodes, 16 layers of width 128 to 512 were planned at 0.71 to 0.80 of their peak. The estimate now has 112 bytes per weight instead of 64, and gives 0.99 to 1.09. The table above precedes that change, which adds at most 25 MB to its jobs.

## Who decides

Placement uses the memory with recomputation everywhere. Only `start_generation` asks whether the chosen members also have the rest. Choosing at submission would have needed the same fallback for queued jobs, spares, resumptions and shrinks. The cost is that a job may start beside another one and recompute, instead of waiting.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Caches of 8-bit codes without references | About 25 GiB of the 119, and half of the checkpoint | The wire codes differences, so it changes the numbers |
| Copy-on-write snapshots | Up to 12 GiB | All rows change within 8 steps, and a failed write must be repeatable |

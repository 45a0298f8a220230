# Batches of training nodes and pairs

**Decision:** each step extracts its batch's receptive field as a small graph, and plans and runs the ordinary pass on it. A batch has one short run of neighboring rows from each of at least 1,024 strata. Adam's model is then a running average, and the default steps grow.

## Problem

A step over the whole graph gives one update, so the time to an accuracy grows with the graph, while that of [neighbor sampling](peers.md) hardly does. A simulation showed that exact gradients of a part of the training nodes cut the whitened optimizer's work 6 to 12 times on road-sensor graphs. Rows that were cached across batches lost points without an error, and batches of adjacent nodes trained badly on Paris, whose labels depend on location.

## Where a batch is computed

| Option | Outcome |
|---|---|
| Mask the loss of a full pass | Not built. It saves nothing |
| Plan each batch once, in the set-up | Not built. The fields of an epoch overlap: those below add up to 9 times the graph. The batches could not change between epochs, and a job that ends within its first epoch would plan more than it runs |
| Skip the tiles of the partition that a batch does not reach | Not built. Long edges scatter a field over most tiles |
| **A small graph per step** | Its planning takes about half of a step, but its memory and time follow the batch alone, and the planners and kernels are those of any job |

The field copies what the set-up has computed, such as the aggregate of the features and the degrees, so three layers need two hops. A program's hops follow from its forward values. One whose messages also travel against the edges gets a field in both directions. GAT and GINE run as programs, because their tiled passes compute every hidden layer for all rows.

The first guess was that private sources cost more to plan than one pass saves. With 4,096 rows on 4 million nodes, steps with them took 64 and 69 ms against 69 and 70, and 50 against 56 and 58 with runs of 32. So a field chooses them as any graph does. It omits the output layer's single round and subgraph sums, which were not timed.

## The length of a run

The model is 3-layer GraphSAGE of width 32 with dropout 0.1 and the whitened optimizer, and each cell has two seeds. Eight jobs of four workers shared 32 cores here, so a step took about 1.7 times as long as alone. The cells are steps to 94.79% on 4 million road-sensor nodes, times ms per step.

| Batch | Runs of 2 | 8 | 32 | 128 |
|---|---|---|---|---|
| 1,024 | 141, 140 × 35 | 171, 200 or more × 25 | 200 or more × 21 | 200 or more × 19 |
| 2,048 | 76, 78 × 60 | 113, 100 × 38 | 135, 116 × 35 | 150, 165 × 31 |
| 4,096 | 55, 51 × 95 | 62, 60 × 70 | 75, 85 × 57 | 86, 76 × 50 |
| 8,192 | 42, 41 × 181 | 45, 43 × 117 | 54, 50 × 88 | 50, 55 × 74 |

Longer runs were expected to gain much more. They do shrink the field: on 1 million nodes, 4,096 rows reach 453,000, 184,000 and 120,000 nodes with runs of 1, 8 and 32. But they add about as many steps as they save time per step.

Validation accuracy on Paris after 400 steps, against 35.8 and 35.4% without batches:

| Batch | Runs of 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| 1,024 | 34.8, 35.8 | 33.7, 35.5 | 31.1, 31.1 | 28.8, 30.4 |
| 4,096 | 35.7, 36.1 | 35.6, 34.4 | 34.5, 34.8 | 35.1, 34.5 |

So accuracy follows the number of runs, and short runs cost little time. The first rule had at least 512 runs of up to 64 rows; it now has 1,024 of up to 16.

## Steps and averaging

Validation accuracy after 400 steps or an early stop, as the mean of two seeds, with the first rule for runs. High-cut and far-signal have 200,000 nodes and 40,000 labels, and Paris has 114,000 and 11,400.

| Graph | Optimizer | No batches | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| High-cut | Whitened | 93.7 | 93.0 | 93.5 | 93.7 |
| | Adam | 92.7 | 88.7 | 90.5 | 91.7 |
| | Adam, averaged | 92.7 | 89.3 | 90.7 | 91.9 |
| Far-signal | Whitened | 77.9 | 75.8 | 77.4 | 77.8 |
| | Adam | 77.1 | 73.0 | 75.6 | 76.6 |
| | Adam, averaged | 77.2 | 75.6 | 76.6 | 77.0 |
| Paris | Whitened | 35.6 | 32.6 | 35.3 | 35.0 |
| | Adam | 37.4 | 29.9 | 33.7 | 35.5 |
| | Adam, averaged | 37.5 | 30.9 | 34.3 | 35.7 |

The average spans a twelfth of the steps, as the whitened optimizer's does. It never hurt, so every job with batches has it. Adam was still up to 3 points behind with 1,024 rows, so the default steps grow with the square root of the batches per epoch. The limit of 2,000 is a judgment. With those steps, three new seeds [end within half a point](../docs/benchmarks.md#batches) of the jobs without batches or above them, on average. On high-cut, such an Adam job takes longer than one without batches.

## Evaluations

On 4 million nodes and four workers, a step of 4,096 rows took 42 ms and an evaluation about 0.55 s, so a training row costs as much as 75 evaluated nodes. The default interval assumes 32. Evaluating a sample of the validation nodes was not built, because `--target-metric` and the best model would then follow its noise.

## The estimate of `plan`

It multiplies the field's share of the rows and edges by 3, or by 1.5 for a program. Those factors were guesses from a profile, in which planning and page faults took over half of a step. These are a batch's step over a full one, from single jobs on a loaded host:

| Graph | Batch | Predicted | Adam | Whitened |
|---|---|---|---|---|
| High-cut | 1,024; 4,096 | 0.83; 1.44 | 0.27; 0.55 | 0.45; 0.91 |
| Far-signal | 1,024; 4,096 | 0.07; 0.27 | 0.10; 0.25 | 0.06; 0.16 |
| Far-signal, GATv2 | 1,024 | 0.06 | 0.06 | |
| Paris | 1,024; 4,096 | 0.18; 0.61 | 0.30; 0.80 | 0.18; 0.49 |

GAT's batch of 1,024 on far-signal took 0.22 of its tiled full step.

## Against DistDGL

[The benchmarks](../docs/benchmarks.md#batches) have the times. The aim was a factor of 3 on 4 and 20 million nodes. **The medians miss it narrowly on 4 million,** though two of three seeds reach it. Of the job's 9.4 s, the set-up takes 2.7, evaluations 2.0 and the results 0.5, which repeat the last evaluation. **On 20 million nodes there is no result:** the comparison on 16 workers exceeded its limit of 700 s before it printed anything.

DGL 2.3.0 and PyTorch 2.3.1 came from conda-forge, with torchdata 0.7.1. The peer has Halograph's partitions and node order in GraphBolt's format, one server and one trainer per core, a precomputed first aggregate, fanouts of 15 and 40, 256 seeds per trainer, and a rate of 0.07 that falls from step 170. Those were the best of eight settings for a target of 93.3% on another graph, and were not tuned again. A preloaded `mkl_serv_intel_cpu_true` selected MKL's faster code path. Its time is that of the earlier of two running averages to reach the target, found by bisection among snapshots of every tenth step.

# Lookups, checks and time in programs

Captured models were silently wrong for invalid indices and for integers, a lookup's time grew with its table, and 2 of 11 published forecasting models could be captured. A program's bits also depended on its thread count, which ties a result to its workers.

Times are CPU times on one core of a heavily loaded Zen 5, as the median of three alternating runs. They cover the executor's training pass on a synthetic road-sensor partition, without the built-in loss, the optimizer or a network. Repeats differed by up to 45%.

## Checks

| Option | Result |
|---|---|
| Recognize lookups among the comparisons, and scan their input columns | The design of 0.4.1. It missed computed and gathered indices, and refused a plain comparison. It remains for stored programs. |
| An invalid index gives NaN | Not built: a comparison hides NaN, and the error would name the loss instead of the index. |
| **An operator that passes its input on, or fails the job** | A check of features runs once, in the set-up. |

A loss also runs on nodes without labels, whose class is -1, so its checks are masked. `plan` times a program on generated features, and so removes the checks.

The first idea for integers was to check each result against 2^24. That would fail any count of over 17 million nodes, which is harmless as a divisor. The invariant is instead that an integer below 2^24 is exact. Only what can make a small integer from a rounded one is checked: a cancelling difference, a tie of two large integers, a remainder and a narrowing cast.

Whether scores are probabilities was proved by interval arithmetic, which missed `1 - softmax`. The export now also samples random parameters: one negative score proves logits. That no sample was negative is evidence, not proof.

## The gradient of a table

A dense sum per chunk costs the table's size for each chunk. Atomic integer sums need a scale, and so a second pass. Each chunk therefore sums only the entries that it reads, and the chunks are added in order.

| Rows of width 32, before one `SAGEConv` to 3 outputs | ns per node |
|---|---|
| 8 | 228 |
| 2,000 | 272 |
| 100,000 | 601 |
| 2,000 in 0.4.1, on 2,000 nodes instead of 300,000 | 370,000 |

The largest table misses the aim of twice the smallest. It has one row per three nodes, and every row misses the cache three times.

A whole step meets that aim on 1 million nodes, with the model of `bench.models.operator_speed`. These are CPU seconds of the training thread in three alternating runs, on a heavily loaded Zen 5. The two ways of adding the chunks gave one digest.

| Rows | Adding the chunks | Step |
|---|---|---|
| 8 | Either; measured with the sort | 0.16, 0.15, 0.21 |
| 100,000 | **In order, into a dense array of totals** | 0.26, 0.24, 0.28 |
| 100,000 | By entry, after a counting sort of the slots (commit 4dba2984) | 0.29, 0.38, 0.37 |

The sort was meant to save the random writes to 26 MB of totals. But it replaces them with random reads of up to 128 MB of slots, and was reverted. A graph that is not much larger than the table cannot meet the aim, because Adam updates every row.

SGFormer on 5,000 nodes took 178 ms (146 to 216) at width 256 against PyTorch Geometric's 424 (381 to 460), and 732 ms (548 to 742) at width 512 against 1,132 (1,110 to 1,136), by that script with `--clock cpu`.

## Time

`Linear` on [batch, time, node, channel] merges the nodes into an earlier axis. A field for that outer factor would have touched every rule. But an axis of rows was already a list of domains, so the merged axis is the nodes repeated once per time step, and no rule changed. `nn.GRU` then decomposes by itself. `nn.LSTM` and `scaled_dot_product_attention` need their fused kernels turned off; for the latter, the wrong gradient was that of PyTorch, whose backward pass read a result of the decomposition.

A loop operator would need a scheduler and a derivative of its own. The values of an unrolled loop are arithmetic progressions, so the text alone has `repeat`. DCRNN over 12 steps has 570 values in 4.5 KB with it. The memory is still that of the unrolled loop.

The classes of Torch Spatiotemporal (DCRNN, Graph WaveNet without its learned adjacency, GRUGCN, STCN, RNNEncGCNDec, an LSTM, a TCN and a transformer) are captured in 1 to 7 s each.

With more scores than targets, the best model and the metrics still need one prediction per target. Taking the first columns would report the error of the lowest quantile. The export asks the loss which score it pulls equally from both sides, and otherwise the job names `prediction_columns`.

## Sums that do not depend on the threads

| Option | Result |
|---|---|
| A fixed number of chunks, each with its own sums | 256 copies of each gradient |
| Adding chunks to one total in their order | Threads wait for a slow one, and NUMA nodes take separate ranges |
| **A fixed binary tree, added as soon as both children are complete** | No thread waits, and one thread holds about 9 copies |

Fixed chunks of edges would copy the edges between chunks on one thread too. Only the order in which a row gets its terms matters, so each thread visits its copies of earlier edges first and those of later edges last.

## Fusion

ns per node for stock GraphSAGE with three layers of width 64 and dropout, and microseconds per node for the two forecasting classes. Each row has that change alone.

| Change | GraphSAGE | DCRNN | Graph WaveNet |
|---|---|---|---|
| None | 1,757 | 106 | 166 |
| A narrowing linear map before its sum; a mean as a product | 1,672 | 122 | 184 |
| A sum of linear maps as one product | 1,784 | 94 | 159 |
| ReLU and dropout in one pass, with the mask from the result | 1,529 | 91 | 169 |
| Edge weights in the sparse matrix | 1,802 | **58** | **122** |
| The gradients of slices added in place | 1,609 | 99 | 149 |
| **All** | **1,289** | **56** | **118** |

Only the edge weights are a clear gain by themselves: changes that cannot apply to a model moved its time by up to 15%. Together they also cut GraphSAGE's buffers from 544 columns to 368. In the same runs, the program of 0.4.1 took 1,583 ns, and its built-in GraphSAGE 931 ns with the loss and the optimizer. The ratio fell from 1.7 to 1.4.

A program still computes its last layer for all nodes, and GCN's self-loops still cost a stored matrix and three passes per layer. The overlap of an exchange with the next loop was not timed. It covers only loops over nodes, because reordering the chunks of edges would change the sums into sources.

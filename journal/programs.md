# Users' models as programs

A new architecture needed C++, a rebuild and a restart of the cluster. Linking libtorch was ruled out: one tensor per edge takes 96 GB per worker at the target size, and users' code would run on shared machines.

## Capture

| Option | Result |
|---|---|
| `torch.fx.symbolic_trace` | Captured 0 of 33 modules in an earlier trial |
| `torch.export` | 29 of 33 in that trial, in 1 to 7 s each. Removing self-loops gives data-dependent sizes, and a cached GCN is silently wrong. |
| **A dispatch mode on real tensors** | 0.1 to 1 s per module, with verification. The Python stack gives a refusal its source line. |

A tensor's symbol is a small integer tensor that names a value and a column for each element of one row. Views and in-place updates apply to it as to the real tensor, so about 20 shape operators need no operator in the engine. An axis of rows is a list of domains, such as the edges without loops and then the nodes. Self-loops therefore vanish in the capture, and the engine never changes a graph.

The price is that sizes are concrete. An axis is recognized by its size, and a size that Python code turned into a number shows only as a difference between the programs of two graphs.

### What verification missed

The first version compared outputs and gradients on a second graph, at the module's own weights. An independent test found these silent errors.

| Error | Remedy |
|---|---|
| A gate that starts at 0 hides a wrong gradient behind it | Verify with perturbed parameters |
| A loss that sums over rows read the test labels | Refused |
| NumPy conversions, hooks, updates through `.data`, Python counters, `pos=None` | Each is refused |
| A branch on the node count above both generated sizes | The example is compared too. Larger graphs remain undetected. |

A gradient tolerance of 2% in fp32 was both too loose and too tight: a 30-layer GAT with batch normalization was refused at 7.5%, although another seed passed. The tolerance is now 0.1%, and a failure is checked again in float64.

### Duplicate self-loops

PyTorch keeps the weight of a node's last self-loop, and gives each duplicate the whole gradient. A dataset does not store the order of its edges, and keeping the largest weight was silently different. `single_loop` therefore refuses a graph in which the choice matters.

## Engine

**Gradients are further values of the same graph,** so one scheduler decides for both passes what is stored and what is recomputed. The gradient of a global value is a partition's share, which makes the sum over partitions its own transpose. Batch normalization then needs no code in the engine.

**Sums into sources.** A second loop over transposed edges would recompute every edge value. Instead each thread owns a range of rows, and only an edge between two ranges is computed twice. On a graph without locality and with many threads, that approaches the cost of the second loop.

**Softmax has no operator.** Factoring each endpoint's terms out of a sum moves the denominator to the nodes, which leaves two loops over the edges forward and one backward. The same rewrite turns GCN into an unweighted sparse product. Its first version multiplied infinity by 0 on isolated nodes; values that may be infinite there are now replaced first.

**Exchange points** precede the activation and dropout, as in the built-in layers, so a transformer sends one row instead of its key and value. Messages against the edges are partial sums with their step's masks, which must not be cached. Such a model waits in every layer anyway, so all its rows are fresh.

**The trainer and the guard see a program through `layers`, `hidden` and `dropout`,** which it derives. That left them unchanged. It pads every cached point to the widest one.

**The format is JSON,** because the Python package has no protobuf dependency and a job's settings already reach every record, manifest and replay.

## Speed

The fastest step in ms, of three alternating runs on a heavily loaded host, at 30,000 nodes, 300,000 edges and two layers of width 64. Other runs were up to 50% slower, so only the total is a clear gain.

| Change, cumulatively | transformer | gatv2 | residual_gated |
|---|---|---|---|
| Blocks of 32 edges | 213 | 195 | 218 |
| Fused scaling and dot products per head | 207 | 180 | 230 |
| No padded inputs in products; unrolled gathers that prefetch into L2 | 206 | 190 | 208 |
| Blocks of 16 edges instead | 234 | 202 | 223 |
| **Blocks of 64 edges instead** | 201 | 181 | 186 |

The guess that the first-level cache limits the loops over edges was wrong: smaller blocks lost. The profile is flat, with 23% in matrix products, 21% in gathers and scatters, and about 8% in the interpreter. An online softmax would save one of the three loops, and was not tried.

A first comparison with PyTorch Geometric, by the difference in CPU time of two jobs, gave only 1.7 and 1.8 for the transformer and GATv2. It preceded these changes and shared its cores with three clusters, and that method's results varied tenfold. [The later step times](#step-times) replace it.

## Built-in layers as programs

A layer's own code was to be deleted if its program came within 10%. None did, so the programs serve only `--pre-norm`. The table has CPU ms per step, as the median of three alternating runs on a heavily loaded host. The graph is `road-sensor` with 100,000 nodes, and the model has three layers of width 64 and dropout 0.1.

| Model | `--residual --layer-norm` | `--pre-norm` | Ratio | Plain | Captured stock class | Ratio |
|---|---|---|---|---|---|---|
| GraphSAGE | 65 | 122 | 1.9 | 51 | 84 | 1.6 |
| GCN | 46 | 103 | 2.2 | 37 | 91 | 2.5 |
| GIN | 97 | 182 | 1.9 | | | |
| GAT, 4 heads | 289 | 894 | 3.1 | | | |
| GINE | 180 | 557 | 3.1 | | | |

Both paths share the sparse and dense products. But a `Layer` computes the last layer only for the training nodes, here a fifth, and aggregates the features once where it can. In GAT's program, about 40% of the time goes to values with one column per head, each padded to 16 and recomputed in three loops. A domain of training rows and a dense layout of narrow values are the next steps, and were not tried. Programs also lack the whitened optimizer and split hubs, which stored jobs use.

| Change, cumulatively | GIN | GAT | GINE | transformer |
|---|---|---|---|---|
| Before | 200 | 825 | 524 | 1,470 |
| 16 rows share a dot product's lane sums; one pass for a slice | 169 | 735 | 567 | 1,345 |
| An operator overwrites its last-used input | 205 | 844 | 502 | 1,386 |
| Kernels read gathered rows through their indices | 198 | 908 | 468 | 1,265 |
| **A sum over edges scales its rows itself** | 177 | 777 | 472 | 1,133 |

Repeats differed by up to 45%, so no single row is a clear gain. The guess that copies dominate was wrong: their time mostly moved to the kernels that now read the rows.

## Pre-normalization

Test ROC-AUC at the best validated step on TAP Dayton (Huang, Hooi and Shu 2023), with 16 layers of width 32, 100 steps, two workers and five seeds.

| Model | `--residual --layer-norm` | `--pre-norm` |
|---|---|---|
| GraphSAGE | 60.3 ± 4.4 | 69.0 ± 0.1 |
| GCN | 61.1 ± 3.5 | 68.6 ± 0.5 |
| GIN | 61.1 ± 5.8 | 69.2 ± 0.7 |

A 4-layer `transformer` with two heads and `--residual --layer-norm`, which reads the edge features, scored 74.9 ± 0.4 over three seeds.

## Accuracy with stale rows

22 jobs with default settings ran 400 steps on 4 workers, with three pre-normalized layers of width 16 and no dropout. The guard kept 16 synchronous, 13 of them because an early update at the rate of 0.01 raised the loss by 3% or more. The gap of the other six is their validation or test accuracy minus that of `--staleness 0`, in points, over all evaluations from step 100.

| Graph | Layer | Seed | Stale steps | Gap |
|---|---|---|---|---|
| highcut-small | batch normalization | 1 | 271 | -0.18 to 0.05 |
| highcut-small | batch normalization | 2 | 271 | -0.48 to 0.05 |
| highcut-small | maximum | 1 | 68 | -0.17 to 1.08 |
| road-small | GCN | 1 | 86 | -0.49 to 2.34 |
| far-signal | GraphSAGE | 1 | 27 | -0.91 to 5.83 |
| road-small | maximum | 2 | 93 | -0.92 to 18.21 |

None was a point worse. The last four had alarms, and were at times over a point better. The cause of those gains was not examined; the reference lacks the guard's damping and averaging.

### Large graphs

`bench.accuracy.captured` runs the same kind of model on 120,000 nodes or more. The gap is the worst of any last step from 100 and both splits. A screening of `sage_max` and `gcn` on six graphs chose `relay-ring-large`: 9 of those 12 jobs stayed synchronous, and the other three were at most 0.41 behind. Its seeds below are new.

| Graph | Layer | Start | Seeds | Stale steps | Worst gap |
|---|---|---|---|---|---|
| relay-ring-large | sage_max | 128 steps | 3 | 22 to 43% | -0.15 |
| | gcn | | 3 | 43 to 45% | -0.21 |
| | gin | | 3 | 0 to 25% | -0.22 |
| | gatv2 | | 3 | 22 to 33% | -0.17 |
| | sage_max | [may end early](early-end-of-start.md) | 3 | 24 to 38% | -0.13 |
| | gcn | | 3 | 35 to 38% | -0.30 |
| | gin | | 3 | 24 to 31% | -0.30 |
| road-sensor-200k | gin | 128 steps | 9 | 0 to 21% | **-2.47** |

In the last row, five jobs stayed synchronous, and the other four all missed, by 1.3 to 2.5 points. Their references differ by at least 5 points between worker counts, and their gaps at step 400 were -1.7, +13.3, -1.5 and -0.4. In the two that were examined, the guard damped 74 and 86 steps while the accuracy still rose quickly.

### Exchange points before piecewise activations

Those models all had GELU and layer normalization. Stock classes of width 16 without a normalization did worse on `relay-ring-large`. ELU, PReLU, softplus and clamps consist of comparisons, which did not count as activations, so the point fell after the next linear map. The caches then held products of earlier weights, and GAT had two points per layer. Comparisons and `exp` now count as activations. Logarithms, roots and powers do not, because a coded row may leave their domain.

At first, that included the `exp` of a self-loop's attention weight. The point then preceded the mean of the heads, so `GATConv(concat=False)` with 8 heads sent 8 times the bytes. That `exp` no longer counts. A comparison inside a layer still does, as a ReLU there would: `EGConv` with the aggregators `symnorm`, `max` and `std`, whose variance is clamped, sends 12 times its earlier bytes, and a `GINConv` with ELU between widths 128 and 16 sends 8 times. The table below was measured before this exception.

Worst gaps with the seeds 7301 and 7302, with each change added to the one before:

| Model | Before | Points before ELU | No [early end](early-end-of-start.md#other-layer-types) of the start |
|---|---|---|---|
| `GAT` with ELU | **-2.02**, **-1.09** | **-1.17**, -0.57 | -0.81, -0.75 |
| `GAT` with ReLU | | **-1.16**, -0.86 | -0.37, -0.94 |
| `GCN` with ELU | **-1.54**, -0.98 | -0.90, **-1.05** | Both stay synchronous |

The references of the first row differ by at most 0.13 between worker counts. With the new seeds 7501 and 7502, `GAT` with ELU had **-1.18** and -0.51, with ReLU -0.94 and -0.51, and `GCN` with PReLU -0.43 and -0.39. On the small `relay-ring`, one of five seeds of `GAT` with ELU missed, by 1.03. That remains open. The built-in GAT is only about 0.4 behind. One untested explanation: its owners apply their current ReLU mask to the cached gradients, where a program's readers apply that of the cached rows.

### Running statistics

With batch normalization, the same graph and seeds gave these worst gaps:

| Model | Features | Worst gaps |
|---|---|---|
| `GraphSAGE` | As generated | Synchronous, -0.11 |
| | Plus 2 | **-2.78**, **-2.55** |
| `GCN` | As generated | **-1.09**, **-1.32** |

At the misses of the second row, the training losses differed by only 2%. The likely cause, which was not isolated: a shift of a column does not change the training loss, so nothing corrects what stale gradients add in that direction, and the running mean follows ten steps later. The guard reads only the training loss. Such jobs therefore stay synchronous by default. Computing exact statistics for each evaluation was not built, because the results would no longer be those of PyTorch.

### Rows outside a function's domain

`PowerMeanAggregation` trained synchronously, and failed in its first pass with 8-bit rows: the codec rounds small values to exactly 0, where the root has no derivative. 32-bit rows avoid that case, but not a predicted row that turns negative. The guard now repeats any non-finite pass with fresh rows, which also covers the range of int16.

## Step times

These are of release 0.4.0, by `python -m bench.models.captured_speed`. A step of two pre-normalized layers of width 64, with 10 edges per node, on one core of a heavily loaded Zen 5. The graph has 1 million nodes, or as many as PyTorch Geometric fits in 20 GB with edge lists and jemalloc. Times are the median and range of three alternating runs.

| Layer | Nodes | Halograph, s | PyTorch Geometric, s | Ratio |
|---|---|---|---|---|
| `SAGEConv` | 1,000,000 | 1.42 (1.37 to 1.48) | 5.3 (4.9 to 5.5) | 3.7 |
| with maximum | 790,000 | 2.18 (2.10 to 2.35) | 15.8 (11.6 to 16.7) | 7.2 |
| in both directions | 1,000,000 | 2.11 (2.11 to 2.21) | 10.8 (9.7 to 12.8) | 5.1 |
| twice, with batch normalization and jumping knowledge | 1,000,000 | 4.95 (4.53 to 5.34) | 15.0 (12.8 to 15.4) | 3.0 |
| `GCNConv` | 1,000,000 | 1.16 (1.11 to 1.38) | 6.1 (5.9 to 6.6) | 5.2 |
| `GINConv` | 1,000,000 | 1.48 (1.39 to 1.56) | 5.5 (5.0 to 5.9) | 3.7 |
| `APPNP` | 1,000,000 | 2.66 (2.59 to 2.84) | 14.9 (12.8 to 15.2) | 5.6 |
| `GatedGraphConv` | 1,000,000 | 8.29 (8.25 to 8.33) | 22.8 (22.0 to 24.3) | 2.8 |
| `GATv2Conv` | 580,000 | 4.60 (3.80 to 4.67) | 11.5 (11.1 to 12.2) | 2.5 |
| `TransformerConv` | 590,000 | 4.20 (4.14 to 4.37) | 11.8 (11.6 to 12.6) | 2.8 |
| `ResGatedGraphConv` | 420,000 | 3.30 (3.29 to 3.34) | 20.9 (20.4 to 21.7) | 6.3 |
| Gated by edge features, in both directions | 290,000 | 3.82 (3.47 to 5.00) | 23.8 (22.2 to 42.5) | 6.2 |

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

A first comparison with PyTorch Geometric, by the difference in CPU time of two jobs, gave only 1.7 and 1.8 for the transformer and GATv2. It preceded these changes and shared its cores with three clusters, and that method's results varied tenfold. [The guide](../docs/your-own-models.md#speed) has the step times.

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

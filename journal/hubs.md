# Splitting hubs

## Problem

A node's in-edges belong to one partition. A hub that a third of 5 million nodes link to therefore made a partition of one
node and 1.7 million halo rows, whatever the number of workers.

## Design

The owners of a hub's in-neighbors send one row each: the weighted mean of those neighbors, after ReLU and dropout.

| Option | Consequence |
|---|---|
| A partial sum, as one edge of weight 1 | The row is up to 26,000 times larger than others, which ruins the common scale of 8-bit rows, and the hub's degree needs a correction |
| A partial mean, as one edge with the count as its weight | The hub's whole partition needs the slower kernels for weighted edges |
| **A partial mean, with every original edge pointed at it** | No kernel or layer changes. The hub keeps its 1.7 million edges, which read a few cached rows and count as half of a worker's load at 512 workers |

For the exchange, a mean is an ordinary slot, so it has the same schedule, age bound, codec and checkpoint. Three places know
the difference: the reader applies no dropout to it, the drift predictor skips it because it is fitted to rows before their
ReLU, and the owner spreads its gradient over the sources before their own derivative.

GCN multiplies each source by its own degree scale. The owner folds that into the mean's weights and sends the mean of the
scales as the row's scale. Edges of weight 0 or less stay ordinary, because the reader applies the ReLU again. Attention is
not linear in the sources, so GAT splits no hub and keeps its partition maps.

A node is split from an in-degree of max(16,384, 64 x workers, nodes / workers). That leaves the road-sensor graph's largest
hub whole at 64 and at 1,000 workers, where [it was not the slowest partition](partition-maps.md). The constants were chosen
by that reasoning and not swept.

With 512 blocks, that limit did split the road-sensor graph's hub, which added two rounds to every step. The last term is now twice as large, which is about where the hub's halo has the load of a whole block.

Stored partition maps count a hub's halo, since `prepare` does not know the model. A job that splits a hub balances the stored
map again, so existing datasets gain without being prepared again.

## Results

The graph is `hubs` of `bench/local_jobs.py`: 5 million nodes, 100 million edges, 85% of them cut at 64 workers. It was
prepared by release 0.1.0.

| From `plan` | 64 workers, 0.1.0 | Split | 512 workers, 0.1.0 | Split |
|---|---|---|---|---|
| `load_imbalance` | 1.40 | 1.01 | 9.47 | 1.07 |
| Largest worker's memory | 1.4 GiB | 1.3 GiB | 1.3 GiB | 326 MiB |
| Its boundary bytes per step | 8.5 MiB | 8.2 MiB | 6.3 MiB | 1.3 MiB |

At 64 workers every partition of this graph has a million halo rows, so splitting the hubs removes only 3% of all rows.

Synchronous jobs with dropout on four partitions give the losses of one partition within 2e-5, for GraphSAGE, GCN and GIN, with
and without edge weights. Removing the sources' gradient, or the exemption from dropout in the backward pass, fails that test.

### On 64 machines

100 steps at hidden 32 ran on one-core machines at 400 Mbit/s, alternately, first with empty dataset caches. The new build is that
of [the full-size run](full-size-run.md), so it also has the quorum and 8-bit kernels. The splitting was not timed by itself.

| | `job_seconds` | Median step | Set-up | Evaluations | Results | Validation accuracy |
|---|---|---|---|---|---|---|
| 0.1.0 | 120.2, 115.9 | 0.68, 0.68 s | 14.5, 8.7 s | 7.8, 7.6 s | 16.4, 16.8 s | 21.69% |
| New | 96.0, 90.1 | 0.50, 0.51 s | 13.7, 7.8 s | 7.1, 7.0 s | 13.3, 14.8 s | 22.87% |

A forward pass in SciPy gave the same accuracies. The gain is 1.25 and 1.29 times, against a target of 2. The ordinary halo sets the
time: a million rows need about 2.6 s on the link for their features, 0.17 s in each step, and 9 s for the final pass and caches.

One split hub also keeps the whole job from computing its first layer's halo rows locally, because a partial mean has no inputs.
Exchanging only the means at that point would halve this job's rows and caches. That was not built.

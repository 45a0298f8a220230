# Preparing for a billion nodes

**Decision:** admission reads 16 runs of 4,096 nodes and reserves from them, `plan` reads no more than that above a billion
edges, and wide models keep their private sources. A graph without locality still holds all of its halo rows.

## Problem

The main job's model on a billion nodes and 64 machines gives each worker 15.6 million nodes. It peaks at 18.8 GB, but admission
reserved 47.8 GB, and so refused machines of 32 GiB. `plan` would have read 17.6 billion edges twice.

## Method

`python -m bench.lab_job.rehearse` runs a job on generated shards through a killed worker, and checks 300 predictions with a
float64 pass. These are single runs on 32 virtual AMD EPYC cores with AVX2, with 8 threads per worker unless stated. No prediction
differed. The hosts were not the same, and the first one's cores were withheld for 8% of the time.

| Nodes per worker, width, workers, blocks | Host | Peak | `plan` over peak | Reservation over peak | Step | `plan` over step |
|---|---|---|---|---|---|---|
| 15.6 million, 32, 4, 32 | First | 18.8 GB | 1.09 | 1.68 | 1.39 s | 0.78 |
| The same, with all changes but the last of the next table | Second | 18.8 GB | 1.09 | 1.43 | 0.91 s | 1.15 |
| 4.7 million, 256, 2, 2, with 16 threads | First | 35.4 GB | 1.03 | 1.56 | 5.5 s | 1.11 |
| 4.7 million, 256, 3, 48, recomputing, before the last change | Second | 35.1 GB | **0.79** | **0.96** | 10.9 s | 1.21 |
| The same with all changes | Third | 28.7 GB | 0.98 | 1.18 | 13.5 s | 1.14 |
| 3.4 million, 256, 3, 48 | Third | 22.0 GB | 1.07 | 1.57 | 6.5 s | 0.98 |

The third row has matrices of over 4 GiB, which overflowed nothing. Admission and `plan` take 0.7 CPU-seconds on the real index of a
billion nodes.

## What the reservation assumes

| Cumulative change | GB for that job |
|---|---|
| None: the worst locality, all training nodes in one block, omitted rows, fp32 everywhere, and 10% | 47.8 |
| The sample gives the sources per subgraph, and bounds the share of training nodes | 32.0 |
| It also excludes omitted rows and bounds the loss's rows, and the 10% do not add to the fallback to fp32 | 27.0 |
| Private sources count as certain only 0.04 rows per row below their limit | About the same |

| Option | Why not |
|---|---|
| Training counts and locality in the dataset | Needs a new file, which stored datasets lack |
| Reserving the prediction plus 15% | Outliers make a subgraph save fp32 inputs. By calculation that adds a fifth here, and more in a deep model |
| Recomputing once the saved rows exceed a budget | It would remove that fifth, but a pass cannot change its schedule after it has begun |

The sample can miss training nodes that are concentrated in less than about 0.6% of the graph while a fifth of the rest train.

**A wrong guess: that one deviation is enough of a margin.** At 256 features, private sources paid up to 0.094 added rows per row,
and the road-sensor graph adds 0.078 with many blocks and about 0.09 with 48. The fourth row above exceeded its reservation. By
calculation, a third of its blocks chose shared sources, which take 75% more memory there. The limit is now at least 0.15 unless the
features are wider than the hidden rows, which gave the fifth row. Its cost in time was not measured on one host.

## Large workers

- **The ordered sum** let only two terms per thread wait for an earlier one, so a preempted thread or a hub's subgraph stopped all
  others after about half a millisecond. Small terms now have up to 64. Its gain was not measured by itself, because the hosts differed.
- **The set-up** takes 23 s at 15.6 million nodes. About 7 s are serial, mostly in `list_neighbor_cuts`, `extract_subgraph_sums`,
  `number_sources` and `extract_entries`. Clearing new pages took 70 core-seconds per worker. Neither was changed.
- **The index** of the generated dataset takes 7 core-minutes for a billion nodes, and 3.6 for the lab's graph. Masks instead of
  sorting, attempts without branches and vectorized features cut a small one's CPU time from 4.7 to 2.9 s, and at 256 features from 2.0 to 0.6 s.

## Many workers

The cost of heartbeats was suspected to be quadratic in the workers. On the third host, the main job's first 20 steps ran from a cold
HTTP server on loopback, once each. No worker was lost.

| Workers | Loading and set-up | CPU-seconds of all threads named `control` |
|---|---|---|
| 250 | 7.0 s | 7.4 |
| 999 | 14.3 s | 10.4 |

So nothing was changed. Each assignment has the whole map and all members, which is quadratic, but once per generation.
`bench.cold_start` with 200 workers behind 200 Mbit/s and 32 packets had no eviction or exclusion. It took 56 s for 10 s of bytes,
on eight cores at a load of 80, so that time says nothing about the link. On the idle host its submission failed, and the message was not kept.

## Graphs without locality

A million nodes with 10 random edges each, on 8 workers, have 4.2 halo rows per node. A worker peaks at 592 MiB with corrected rows
and 575 with exact ones, or about 850 bytes per halo row. `plan` gave 1.23 times both. The excess was no part of the corrected
exchange, but a set-up log that the worker discards.

**Their memory does not follow the partition.** By calculation:

| Option | Bytes per halo row at width 32 | Verdict |
|---|---|---|
| Computing the first layer for the halo, as now | 850 | |
| Exchanging that layer too | About 900, with its caches and frames | No gain, and three times the traffic |
| That, and rounds over one group of neighbors at a time, summed into the owned rows | The caches of the corrected exchange: 250 to 400 | Not built. It changes the plans, the passes and the rounds, and only exact rows or a keyframe in every step would remove the rest |

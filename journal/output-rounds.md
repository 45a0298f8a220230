# One round at the output layer, and smaller evaluations

**Decision:** the participants of a training node exchange their parts of its outputs, and each computes the loss's gradient, where that needs at most twice the rows of two rounds. Destinations with equal sources share a partial sum. A scheduled evaluation sends only the slots that the splits read.

## Problem

On 64 machines, a step of the main job had two rounds with 11 ms of arithmetic between them. [Each wait for all machines](main-job-tables.md#how-hosts-stop-a-machine) costs 30 ms or more, and a round about 15 ms of CPU time. An evaluation sent 6.6 MB per worker, and 63% of its time was waiting for rows.

## Counts

Rows per step over all blocks, for three layers and 20% training nodes. A node with k contributors besides its owner needs 2k rows in two rounds, and k(k + 1) in one. *Indirect* rows are those between two contributors.

| Graph | Blocks | Two rounds | One round | Of those, indirect | Choice |
|---|---|---|---|---|---|
| road-sensor, 1 million nodes | 16 | 91,148 | 113,761 | 1,450 | One |
| The same | 64 | 103,380 | 148,226 | 23,306 | One |
| road-sensor, 2.5 million | 64 | 242,236 | 326,334 | 28,072 | One |
| The same | 256 | 283,232 | 761,374 | 423,772 | Two |
| power-law, 400,000 | 16 | 185,102 | 450,197 | 257,826 | Two |
| The same | 64 | 234,488 | 921,428 | 681,782 | Two |
| hubs, 400,000 | 16 | 1,226,090 | 7,113,020 | 5,797,780 | Two |

On road-sensor, the indirect rows are those of about seven hubs, and grow with the square of the blocks. On the full graph, a step sends 26 MB at 64 blocks, 29 MB at 256 and 42 MB at 512. There, one round has about twice the rows by projection, so the seed's number of training hubs decides.

A row of one round also has more bits: all are embeddings, at 5.3 bits per value, while a gradient had 2.6. So one round may add at most 32 KiB of fp32 per pair of neighbors, which is about the cost of two [messages](relays.md#small-rounds). Both limits are judgments from those costs. They cannot follow the network or the placement, because they change the order of sums.

## Each change by itself

MB over all workers from `training_accuracy`, with corrected rows and dropout 0.1. A step is the mean of the first eight, whose gradients are unusually cheap. The results' pass has all slots, so its column shows the shared sums alone.

| Graph, workers | Step before | With shared sums | And one round | Results' pass before | With shared sums |
|---|---|---|---|---|---|
| road-sensor, 1 million, 64 | 2.21 | 1.57 | 3.31 | 39.4 | 11.9 |
| power-law, 16 | 1.62 | 1.51 | Not chosen | 32.0 | 27.5 |
| hubs, 16 | 11.3 | 10.2 | Not chosen | 211 | 178 |
| road-sensor, 16, five layers, two steps | 29.5 | Not run | 9.2 | 105 | 29.2 |
| power-law, 16, five layers, two steps | 43.7 | 37.5 | Not chosen | 157 | 134 |

**The large gain on road-sensor comes from its generator:** a corridor joins five sources with five destinations, which all need the same sum. Expect the 7 to 16% of the other graphs elsewhere. There, many destinations read only one popular source.

The main job with 2.5 million nodes, `--exchange corrected --precision mixed`, on 16 workers of one Zen 3 host with links of 400 Mbit/s. The builds a3632355 and 1ce9c438 alternated.

| | `job_seconds` | Evaluations, s | Their MB per worker | MB per worker in passes | All bytes | Checked accuracy |
|---|---|---|---|---|---|---|
| Before | 47.0, 45.2, 46.1 | 2.33, 2.25, 2.27 | 48.7 | 70.0 | 2.61 GB | 94.45% |
| After | 45.2, 41.9, 43.6 | 1.42, 1.28, 1.34 | 11.5 | 74.5 | 2.04 GB | 94.48% |

One host has cheap waits, so it shows little of what the round saves. Its passes compute for 76 to 82% of their time. The codec takes 1% of a worker's CPU time, so it was not tuned further.

### A weak signal

One round puts noise into the outputs of the copies, and the owner's part raises the channel's scale. On `faint-direction` with 100,000 nodes, four partitions and 200 fp32 steps, the gaps from exact training in four seeds were -0.7, +1.0, +0.3 and -0.2 points with one round, and +0.9, -1.8, +0.8 and -0.7 with two. That shows no loss, but resolves only about a point.

## Options

| Option | Outcome |
|---|---|
| Send each part in the units of the outputs | Not built. A contributor's part would be about two bits shorter, but each would add the whole error bound to the outputs. A mean is multiplied by its share after it arrives, so the owner's outputs have about the error of two rounds |
| A looser bound for the owner's part, which only gradients depend on | Not built. The loss is not linear in it, so its noise would bias them |
| Two rounds for hubs alone, or their parts in an all-reduce | Not built. A hub's gradient reaches nearly every subgraph, so the wait would remain. Their parts are now [summed within the round](slowest-machine.md#hubs) |
| Copying runs of slots at once, and rows in blocks of a constant size | Dropped. It saved 0.2% of a job's CPU time |
| New neighbors for each pair of contributors | Not built. Where most blocks read from three quarters of the others, all become neighbors. Elsewhere two rounds remain, and have few messages |
| A plan of its own for evaluations, without the other nodes' rows | Not built. Other slots would change the last bits, and the results' pass must give the metrics of a scheduled evaluation. It would save 40% of the output layer's aggregation, which is 15% of an evaluation's arithmetic |
| An evaluation's sums in the next step's all-reduce | Not built. It saves one wait in 25 steps, but a checkpoint or a stopping rule may need the metrics first |

## The route

The route of the rounds had been chosen for one hidden row per boundary slot, about four times what the main job sends. On 64 machines its frames therefore went directly, with steps of 186 ms against 167 over two hops, in one job that alternated the routes. The subgraph network now reports the size of its real rounds. Two hops add three quarters to the passes' bytes, so by projection the main job sends about 24 GB instead of 15, **which misses the aim of 20.**

## What it costs

A three-layer job with one round has no channel of gradients, whose rows were the ones that most often stayed cached. With dropout, nearly all of its rows are corrected in every step. The job above still reported a `max_staleness` of 7.

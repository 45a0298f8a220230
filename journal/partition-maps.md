# Assigning shards to workers

## Problem

The leader computes a map inside `job_seconds`, and the most loaded worker then sets the pace of every step.

## Balance: halo rows belong in the shard's weight

The first version balanced nodes and edges, then shrank the target of each partition with a large halo. On the
20M road-sensor graph the largest load was 1.04 of the mean at 64 workers, 1.17 at 256 and 1.71 at 1,000. A hub's
55,000 halo rows follow its shard, so lowering the target of its present partition cannot work once it moves.

Now each halo row is charged to the shards that read it, and these weights are estimated again after each round:
1.005, 1.009 and 1.02. Cuts on large graphs did not rise. On Cora at 48 workers the cut rose from 1.09 to 1.15 times
METIS's, and the imbalance fell from 1.49 to 1.04.

Halo sizes do not add up over shard pairs, because one node is read by several shards. So `prepare` stores a sample
of nodes with all the shards that read them. That estimates any map's halos without bias, and is exact for a graph
with fewer than 3 million edges between shards.

Those figures charge 24 per node, 1 per edge and 12 per halo row, which was a guess. A profile of a stale job (1M
nodes, 4 workers, hidden 32, bf16, busy machine), split by function, gave about 18 per node, and 45 per halo row, of
which roughly 29 at the reader and the rest at the owner. So a halo row now costs 24, which moved no cut on a graph of
100,000 nodes or more by over 3%. The owner's part is not modelled, and wide models weigh nodes more than this.

With that weight, the 20M graph's imbalance is 1.007 at 64 workers, 1.012 at 256, 1.02 at 512 and 1.37 at 1,000, where
the busiest hub alone, with 55,000 halo rows, outweighs a worker's share. Only splitting a node would remove that.

That overstates the hub. A worker that was busy for 68 ms on 1,000 machines, against a median of 16, had been taken for
the hub's. To check, 1,000 workers ran on 64 machines, and each one's processor time per step was compared with the
median of the others on its machine:

| Partition | Nodes | Halo rows | Relative processor time |
|---|---|---|---|
| The busiest hub alone | 1 | 55,434 | 0.78 |
| The second hub's | 8,763 | 26,423 | 0.81 |
| The third hub's | 11,586 | 21,721 | 0.89 |
| Median | 20,153 | 7,362 | 1 |

The slow worker had been a slow machine. So hubs are not split, and the weights stay.

## Time

Processor time on a busy machine and share of cut edges, for the 5M graph (40,000 shards):

| Method | 12 workers | 48 | 200 | 700 |
|---|---|---|---|---|
| Split the stored bisection order, refine | 96 ms, 8.90% | 102 ms, 9.72% | 87 ms, 10.18% | 136 ms, 10.85% |
| Also METIS on subtrees of the order, keep the better | 207 ms, 8.71% | 319 ms, 9.52% | 455 ms, 10.07% | 794 ms, 10.85% |
| The same with five times the refinement | 604 ms, 8.69% | 709 ms, 9.49% | 870 ms, 9.99% | 992 ms, 10.81% |

A job uses the second row up to 64 workers and the first above. `prepare` stores maps with more effort still for
powers of two and 1,000, which a job reads in 2 ms. Other counts take 0.20 to 0.31 s up to 64 workers at 20M nodes,
which misses the aim of 0.2 s, and 0.09 s above.

Local Fiduccia-Mattheyses searches instead of greedy moves gained little: 0 to 6% on meshes and road graphs, and
nothing on power-law graphs. (That run also had the new balancing.)

A rebalance takes 30 to 55 ms. Reading one of 64 partitions (308,000 nodes, 5.4 million edges, 66 MB) takes 27 ms.

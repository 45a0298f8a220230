# Sending only what a step needs

**Decision:** fresh passes have their own exchange, which sends fp32 sums of rows and keeps no state. Partitions compute the first layer's halo rows, and each pair sends the smaller side of its cut edges.

## Problem

Release 0.3.0 sends 506 GB for the main job on 64 machines, two thirds of it in 137 fresh steps. Many other graphs never leave fresh mode.

## The gain of each change

MB of boundary frames per step over all workers, from `training_accuracy`, with dropout 0.1, 3 layers and 16 classes. The counts are deterministic. road-sensor has 1 million nodes, generator seed 7411 and 64 partitions. The last two graphs are those of `bench/local_jobs.py`, with 400,000 nodes and 16 partitions.

| Fresh step | 0.3.0 | Computed halo rows | And partial sums | Factor |
|---|---|---|---|---|
| road-sensor, hidden 32 | 124.2 | 30.2 | 9.5 | 13.1 |
| 256 features, hidden 256 | 782.9 | 30.2 | 9.5 | 83 |
| Hidden 32, 80% training nodes | 140.7 | 46.6 | 37.5 | 3.8 |
| 5 layers, hidden 64, residual, layer norm | 594.7 | 406.5 | 385.8 | 1.5 |
| power-law, 1.25 halo rows per node | 142.5 | 14.5 | 12.8 | 11.2 |
| hubs, 8.5 halo rows per node | 987.6 | not measured alone | 87 | 11.3 |

The target with 80% training nodes was 4. There, nearly every destination needs a row, so the two sides of a cut are about equal.

A stale step of the first row falls from 23.5 to 7.5 MB, because point 0 and the unread rows of point 1 no longer travel.

## Where to compute halo rows

CPU ms and MB per step over 16 in-process partitions, as ranges of three alternating runs on a busy host. The transport is memory, so the times omit the cost of TCP and TLS.

| Graph, mode | Exchanged | Computed |
|---|---|---|
| hubs, 32 features, fresh | 1,517 to 1,593 ms; 949 MB | 872 to 901 ms; 87 MB |
| hubs, 32 features, stale | 868 to 890 ms | 1,085 to 1,123 ms; 4.4 times fewer bytes |
| road-sensor, 256 features, hidden 32, fresh | 1,293 to 1,338 ms; 94 MB | 1,573 to 1,606 ms; 8.6 MB |

**A wrong guess:** that computing loses wherever the halo is several times the partition. The first rule allowed 8 halo feature values per owned hidden value, and so excluded the hubs graph, whose fresh step then gained 4%. Both costs grow with the halo, so its size hardly matters; the feature count does. The rule now counts only the features beyond the hidden width. With 256 features and hidden 32, computing costs a fifth more CPU time and saves 85 MB, which is 1.7 s of link time at 400 Mbit/s.

A 2-layer model would need no exchange at all. It still exchanges, because its only point is the last, where partial sums already apply, and its first layer is most of its arithmetic. That was not measured.

## Design

| Option | Outcome |
|---|---|
| Add partial sums to the cached exchange, as further masked slots | Not built. That class already had five modes, and would keep two copies of every row in fresh mode for nothing |
| Build the sums in the partition builder, from raw edge weights, as for hubs | Not built. GCN would need its source scales for each sum |
| **A plan from the layer's final coefficients** | Every slot is a sparse combination of the owner's rows. A source row, a hub's mean and a partial sum are one case, with one kernel in each direction |
| Sums with weight 1 at the reader | Not built. They would raise the scale of 8-bit activations. With means, the edges keep their weights, and an unweighted matrix stays unweighted |

Fresh rows always have 32 bits. Coded fresh rows needed references in every checkpoint, and rounding during the synchronous start is what that start exists to avoid.

## What the measurements leave open

- With 32-bit stale rows, **a stale step can send more than a fresh one**: it sends hidden / S columns of every read row, and a fresh step sends the class count for fewer rows. A 40-step test job with the default width sent 2.7 times the bytes of its synchronous run. Coded stale rows, or a mode chosen by cost, would remove that.
- On 4 in-process partitions of road-sensor, the profile of a fresh job now has 55% in dense products and 20% in sparse ones. The next gains are in the kernels.
- Only the last point omits unread rows. A deep model with very few labels could omit some earlier ones.

## The whole job

[On one capped Zen 3 host](../docs/benchmarks.md#the-defaults-on-one-host), the job is 1.68 times faster and sends 5.8 times fewer bytes. The two savings were timed only together. Its 400 steps take 144 of its 154 s, and a synchronous job takes 165 s, so stale rows gain 1.07x there. By `plan`, a stale step of the lab's model sends 273 MiB per worker and a fresh one 40.

For comparison, release 0.3.0 (commit a140517) took 142.0, 147.7 and 146.0 s over uncapped loopback on another AVX2 host with seed 8311, where 0.2.0 took 43.6, 42.3 and 43.5 s.

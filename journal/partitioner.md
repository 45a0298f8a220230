# Partitioning in bounded memory

## Problem

`prepare` runs once and must serve any worker count, with a cut within 1.15x of METIS's, for graphs whose edges do
not fit in memory. A job can only assign whole shards, so whatever the shards get wrong stays wrong.

Cuts below are from `bench/prepare/compare_cuts.py`, as a ratio to METIS with the same node weights or as a share
of all edges. Each is one seed.

## Design

- **Two passes.** The first computes a 64-way partition with refinement down to single nodes. The second forms
  shards inside those regions. `--assignment` is the second pass alone.
- **One external sort** (`RecordSpool`) builds the adjacency, each contracted level, `edges.bin` and `nodes.bin`.
  Contracted levels stay on disk too: the 4,500-node coarsest level of a 500,000-node power-law graph still had
  more edges than the 2 million that are loaded.
- **Determinism.** Label propagation runs in 16 batches of fixed chunks per round. A chunk sees only its own moves,
  and moves are applied in chunk order. A label's rating is a total order, so edges need no sorting. The checksum is
  the same for 1 and 7 threads, for any memory limit, and for shuffled edges.
- **Memory** is a reservation per node plus buffers that every pass sizes from what is left. No file is mapped, so
  the resident size is the whole story, and `RLIMIT_DATA` can enforce it in tests. At the smallest accepted limit,
  peak use was 62% of it on R-MAT and 18% on a nearest-neighbor graph: the reservation is for the worst case.

## What each change gained

| Change | Effect | Kept |
|---|---|---|
| First version: 6 rounds, at least 4,096 shards | At 64 workers: road-sensor 1M 0.78, grid 1.19. Block model at 4 and 16 workers: 1.39, 1.27 | |
| 12 clustering rounds instead of 6 | Power-law at 4 workers 1.09 to 1.04; grid at 64 1.19 to 1.16 | yes |
| 20 refinement rounds instead of 6 | Block model 1.39 to 1.33; grid 1.19 to 1.15 | 12 |
| 30,000 shards for every graph | Block model 1.39 to 1.18 and 1.27 to 1.08; grid at 256 1.35 to 1.20; road-sensor 1M 2 to 8% worse, as shards split its districts | below 768,000 nodes |
| 1,024 coarse nodes per region instead of 128 | road-sensor 1M 10.3% to 11.7%; power-law 0.98 to 1.04 | no |
| 32 coarse nodes per region | road-sensor 200k 14.8% to 11.8%: clusters had been smaller than a district | as a minimum cluster size |
| Cluster growth per level of 2 or 16 instead of 4 | Within 0.4% | no |
| METIS on a weight-proportional sample of the coarsest edges | No gain, and up to 8% worse at mean degree 4 | no |
| METIS without the lighter half of the coarsest edges, best of three | road-sensor 5M 9.73% to 9.53%, 1M 10.36% to 9.97% | yes |
| A node whose best cluster is full joins another only at 80% of that weight | road-sensor 5M 9.53% to 9.39%, 1M 9.97% to 9.82%; grid at 4 workers 1.11 to 1.24 | yes |

The last two came from a picture. Drawn on the torus, each region of the 5M graph was about four separate patches.
Recursive bisection bends its first cuts to save random corridor edges, which later bisections cut anyway. My first
remedy, sampling edges by weight, failed because the light edges are so many that they dominate the sample too.

## Wrong guesses and misses

- I expected the cut to be hard on the main graph. METIS is the weak one there: 13.2% against our 9.8%.
- A regular grid stays at 1.15 to 1.34 (under 2.4% of its edges). Only region borders are refined node by node.
  More label propagation does not close the gap, as the table below shows, so the defaults stay. The untried
  remedy is a refinement of region and shard borders that accepts moves with a loss, such as Fiduccia-Mattheyses.
- Cora at 256 workers (10 nodes each) is 1.16, against 1.13 before halo rows were balanced.

Cut edges in percent on a shuffled 1,000 by 1,000 grid, one seed:

| Setting | 4 workers | 16 | 64 | 256 | CPU seconds |
|---|---|---|---|---|---|
| METIS on the whole graph | 0.119 | 0.356 | 0.824 | 1.782 | |
| Defaults | 0.136 | 0.418 | 0.963 | 2.364 | 3.8 |
| 100 refinement rounds instead of 12 | 0.130 | 0.409 | 0.909 | 2.389 | 9.2 |
| 400 refinement rounds | 0.145 | 0.434 | 0.885 | 2.303 | 16.7 |
| 60 clustering rounds instead of 12 | 0.134 | 0.422 | 0.966 | 2.325 | 9.7 |
| 100 refinement and 60 clustering rounds | 0.132 | 0.414 | 0.906 | 2.301 | 12.9 |
| First clusters of 8 nodes instead of 96 | 0.141 | 0.431 | 0.982 | 2.552 | 4.7 |

## Time

20 million nodes take 28 s and 276 core-seconds on 32 idle cores, against a target of 180 s, so nothing was tuned.
Core-seconds per edge are 0.75 us at 5M nodes, 0.78 at 20M, 0.92 at 40M and 1.0 at 123M, probably from cache misses
on the per-node arrays. All these runs fit in the page cache; a run bound by the disk has not been measured.

## Every size and graph

Measured with release 0.1.0.

### Speed

`python -m bench.prepare.measure_scaling` prepares road-sensor graphs under a limit that the kernel enforces, and checks
every edge and node of the result. On an otherwise idle 32-core AMD EPYC, with the files in the page cache:

| Nodes | Edges | Features | Limit | Seconds | Peak memory | Peak disk |
|---|---|---|---|---|---|---|
| 1 million | 18 million | 32 | 4 GiB | 3.7 | 0.23 GiB | 0.2 GB |
| 5 million | 88 million | 32 | 4 GiB | 9.9 | 0.64 GiB | 1.3 GB |
| 20 million | 352 million | 32 | 4 GiB | 28.1 (6 runs, 26.5 to 35.4) | 1.24 GiB | 5.5 GB |
| 20 million, 5.6 GB of input | 352 million | 32 | 1.25 GiB | 29.0 | 0.63 GiB | 5.5 GB |
| 40 million | 704 million | 32 | 4 GiB | 65.8 | 1.40 GiB | 11.2 GB |
| 123 million | 2,164 million | 2 | 6 GiB | 154.8 | 3.67 GiB | 19.7 GB |

Projected, not measured: 300 million nodes, 6 billion edges and 256 features need `--memory-limit 16GiB` and
about 360 GB of disk, 337 GB of it for the dataset. They take 20 minutes at the rates above, plus up to 30 minutes
for 1.7 TB of traffic to a disk of 1 GB/s.

### Cut

`python -m bench.prepare.compare_cuts INPUT...` divides a job's cut edges by those of METIS 5.1 on the whole graph with
the same node and edge loads. Halograph also balances halo rows, and to 1% instead of 3%.

| Graph | Nodes | 4 workers | 16 | 48 | 64 | 256 | Cut at 64 | Imbalance at 64 |
|---|---|---|---|---|---|---|---|---|
| road-sensor | 1,000,000 | 0.77 | 0.76 | 0.76 | 0.74 | 0.79 | 9.8% | 1.01 |
| districts with heavy corridors | 262,144 | 0.85 | 0.87 | 0.90 | 0.87 | 0.91 | 6.9% | 1.01 |
| heavy-tailed block model | 100,000 | 1.13 | 1.02 | 1.00 | 1.00 | 1.03 | 67.8% | 1.00 |
| sparse random, directed | 30,000 | 0.99 | 0.99 | 1.00 | 1.01 | 1.02 | 43.3% | 1.01 |
| power-law with communities | 500,000 | 1.08 | 1.05 | 1.05 | 0.94 | 1.02 | 31.3% | 1.01 |
| R-MAT | 524,288 | 1.05 | 1.04 | 1.04 | 1.03 | 1.02 | 89.9% | 1.01 |
| 10 nearest neighbors in 2-D | 1,000,000 | 0.88 | 0.92 | 0.96 | 0.90 | 1.01 | 0.6% | 1.00 |
| square grid | 1,000,000 | 1.23 | 1.21 | 1.20 | 1.15 | 1.34 | 1.0% | 1.01 |
| Cora | 2,708 | 1.03 | 1.13 | 1.15 | 1.13 | 1.16 | 27.9% | 2.05 |
| Amazon computers | 13,752 | 0.98 | 1.01 | 1.04 | 1.02 | 1.00 | 56.2% | 1.49 |
| Minesweeper | 10,000 | 0.98 | 1.03 | 1.06 | 1.12 | 1.02 | 11.6% | 1.05 |
| Tolokers | 11,758 | 0.93 | 1.00 | 1.00 | 1.00 | 1.00 | 82.5% | 1.03 |
| Chameleon | 2,277 | 0.94 | 1.05 | 0.98 | 0.98 | 0.97 | 70.7% | 2.41 |

A regular grid is the weak case: shards of 128 nodes cannot follow a straight line.

## Speed of release 0.3.0

The road-sensor graph of 20 million nodes and 352 million edges takes 30 to 35 s and 1.23 GiB in three runs of commit 13b9ec5 on an idle 32-core Zen 3, with the files
in the page cache (`python -m bench.prepare.measure_scaling`).

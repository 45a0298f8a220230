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

# The speed of the set-up

## Problem

With 3 million nodes per worker and 256 features, the set-up took 16 to 25 s on eight-core machines, and every survivor repeats it in a
[recovery](striped-checkpoints.md). No change may alter a bit of any result.

## Roofline

The links carry the halo's features and their aggregate: 2.2 GB, or 13 s at 170 MB/s. The arithmetic is small beside that. So at most 3 to
12 s can be saved without sending fewer bytes.

In a profile of two workers with 300,000 nodes each, 81% of the processor time was in the kernel, nearly all in page faults. A new page cost
up to 2.5 ms per MB on this virtual machine. Its kernel returns free pages to the host after 2 s, which probably explains why the same
set-up took half as long directly after another. With F bytes of owned features and H of the halo's, the set-up touched 4 F + 3 H, of which
2 F + 2 H stay. One F was a reallocation on a single thread, to append a few partial means.

## Changes

Six one-thread workers with 267,000 nodes each, 256 features, hidden 64 and links of 400 Mbit/s, where the bytes take 3.2 s. The figures
are means over the workers in four alternating runs, on a host with a load of 150 to 250. Each row includes those above it.

| Change | Set-up (s) | Processor time (s) | Own gain by the medians |
|---|---|---|---|
| None | 5.96, 7.15, 6.81, 6.23 | 2.50, 2.96, 2.92, 2.41 | |
| The features are reordered while they are copied into the model's matrix, and the halo arrives there. The pool packs and unpacks rows | 6.46, 5.97, 6.52, 5.94 | 2.62, 2.57, 2.52, 2.43 | 0.3 s, within the noise |
| Each 8 MB block of the source is released after its copy, so that the matrix reuses its pages | 5.89, 5.70, 5.60, 5.57 | 2.29, 2.10, 2.38, 2.35 | 0.6 s |
| Two rounds of 15 MB are in flight, instead of one of 30 MB | 5.47, 5.70, 4.93, 5.11 | 2.24, 2.41, 1.99, 2.35 | 0.4 s |

| Other jobs | Before | After |
|---|---|---|
| Four two-thread workers with 400,000 nodes each, on loopback: set-up (s) | 2.62, 2.27, 3.28, 1.86 | 1.94, 1.97, 2.03, 1.86 |
| The same: processor time outside the pool (s), which the first change alone halves | 0.48, 0.64, 0.59, 0.48 | 0.26, 0.25, 0.26, 0.24 |
| Four one-thread workers with 312,000 nodes and 32 features, 400 Mbit/s: set-up (s) | 1.13, 0.89, 0.95, 0.99, 0.87 | 1.01, 0.91, 0.90, 1.25, 1.06 |
| Peak memory of a job with 150,000 nodes per worker and 256 features (MB) | 696, 697, 698 | 696, 698, 699 |

The peak up to the end of the set-up rose by 1% on capped links, and fell slightly on loopback. The weights' digests are unchanged for
GraphSAGE, GCN, GAT, a captured model and an edge job, with one and three threads. **Nothing was measured on real machines.**

## What failed

- **Narrow features gain nothing.** Their 0.45 s of processor time is spread over the sparse matrices, their transposes and their page faults.
- **A wrong guess** was that fewer copies would save processor time on loopback. The total stayed at 2.9 s, probably because each copy had
  reused the pages that the last one freed. For the same reason, releasing blocks showed no gain until a slow link separated the phases.
- Mapping the halo's pages with all threads before the first round raised the set-up's peak by 15 MB on loopback, and kept the link idle. It
  was part of the first change and was removed with the third, whose rounds overlap those faults.

## Not built

| Option | Expected gain | Why not |
|---|---|---|
| Build the sparse matrices while the features travel | Up to half of the remaining processor time | Both make collective calls, which one thread must order |
| Survivors resend their rows from their matrices, without a log | Their processor time | The spare still receives all its bytes, and the job waits for it |
| Parallel cut-edge counts, masks and copies of edge lists | At most 0.25 s per 400,000 nodes in all | No single pass takes more than 15 ms of that |

# Computing the first layer's halo rows locally

**Superseded** by [exact-savings](exact-savings.md), which does so in every precision.

## The problem

With 8-bit kernels and the quorum, a pass took 93 ms on the median of 64 machines. Raising the phases per pass from 1.16
to 1.35 added 6 ms, so rows cost about 35 ms of it: 0.83 MB and 25 messages, through TLS and a user-space tunnel on the
worker's only core. An evaluation took 0.5 s and the first step 2.3 s.

## Options

| Option | Bytes per step | Messages | Outcome |
|---|---|---|---|
| Fewer owners per phase | 1 | 17 | 3% shorter steps, within the noise |
| One frame for both directions | 1 | 13 | Not built alone: all rows would leave at the end of the pass, ahead of the gradients |
| **Omit last-point rows that no training node reads** | 0.83 | 25 | Built |
| **Compute point 0 for the halo** | 0.5 | 13 | Built |

The first layer reads a node's features and their aggregate, and neither changes. A partition already had its halo's
features, so it only fetches their aggregates, once. The halo's product replaces the drift predictor's, and its
gradient goes straight into the weight gradient. The result is exact, where the cached rows were up to 8 steps old. With
only point 1 left, both directions are ready in the middle of the pass, so they share a frame without delaying anything.

## Result

Both changes together, 200 steps of the main job on two different sets of 64 machines, one run each:

| | Before | After |
|---|---|---|
| Pass on the median machine | 93 ms | 79 ms |
| Processor time of its training thread | 63 ms | 62 ms |
| Bytes sent | 23.1 GB | 10.5 GB |
| An evaluation | 0.51 s | 0.30 s |
| The first step | 2.3 s | 0.6 s |

## Where it applies

- The added products grow with features times width, and the saved bytes only with the width. At 256 and 256 the
  estimate is 6% more computation, which a fast network would not repay. So the limit is 128 features; it was not tuned.
- It needs int8. In bf16 the products cost twice as much, and stored checkpoints hold point 0's caches.
- A split hub's partial mean is no node, and layer normalization keeps state per owned row.
- Omitting unread rows was first on for every precision. The drift predictor then scored fewer rows, and a job continued
  from a checkpoint of 0.1.0 had losses 1.7e-4 from the stored ones, against a limit of 1e-4. Stale bf16 and fp32 jobs
  therefore still send them.

## A wrong guess: exact rows cannot cost accuracy

On 2 to 3 of 10 road-sensor graphs of a million nodes, a lockstep job was 1.4 to 1.9 points behind synchronous training
at steps 97 to 117, where the accuracy rises fastest. It lagged by about three steps, and was within 0.4 points from step
256 on. With point 0 exchanged, 9 of 9 were within 0.5: the two stale points' errors partly cancel. So Adam's stale passes
exchange point 0 until step 256. A job in which timing has already changed a number stops at once, because only jobs of
at least 256 steps get a quorum by default. The rule does not read `--steps`, so an extended job still equals a longer one.

## The cost of the change at step 256

On 20 million nodes and 64 machines, lockstep jobs, which exchange point 0 until step 256, ended at 94.21 and 95.77%. Jobs with a quorum, which stop within a few steps, ended at 94.52 and 95.92%, and synchronous ones at 94.61 and 95.88%. Of three quorum jobs on one quiet host, the one that sent the most bytes ended lowest, at 93.57% against 93.88 and 93.96%. So the rule that keeps steps 100 to 120 within a point seems to cost up to 0.4 points at step 400. The rule was deleted once [the lag was understood](training-lag.md).

# All-reduce and all-to-all at up to 1,000 partitions

The choice of a route, and the thread that forwards, [have since changed](relays.md).

## Problem

On the road-sensor graph almost every partition is a neighbor of every other. At 1,000 partitions of 20,000
nodes, a step computes for about 5 ms and sends about 68 KB of rows, or 68 bytes per neighbor. A full mesh has
500,000 connections and a million messages per round, so the number of messages decides the step time.

## Method

`collective_step` forks one process per partition on loopback and runs one all-to-all round and one all-reduce
of 5,200 floats per step, with no computation. The figures are single runs on 26 cores of a busy Zen 5 virtual
machine.

## All-to-all

| Partitions | Route | Messages per partition | ms per step |
|---|---|---|---|
| 256 | direct | 255 | 108 |
| 256 | relayed, 2 hops | 30 | 41 |
| 1,000 | relayed, 2 hops | 62 | 225 |
| 1,000 | relayed, 3 hops | 27 | 163 |

The all-reduce in these rows used a slice per group member (45 messages at 1,000).

- **Direct, with one phase per small channel** was the original plan: a partition then talks to an eighth of its
  neighbors per step. That is still 250 messages per step and 1,000 connections per worker, so it was not built.
- **A two-dimensional grid** needs a partition count that factors well. Bruck's algorithm routes by the digits of
  the distance modulo the count and works for any count, so it was chosen.
- Relaying multiplies the bytes by about the hop count, so it starts only above 100 neighbors, and a cost model
  picks the hop count from the size of a typical round.

## All-reduce

Computed for 64 partitions, 21 KB, 400 Mbit/s and 0.75 ms one way: a ring takes 126 rounds (95 ms), recursive
doubling 6 rounds of whole vectors (7 ms), and reduce-scatter in groups of 8 takes 3 rounds (about 4 ms). The
last was built. Members beyond an even split contribute to their group and own no slice, which avoids the two
extra rounds that folding to a power of two costs.

The first guess was 15 µs of CPU time per message. With 1,000 processes on one host it measured 55 µs, spread
evenly over the kernel, malloc and the event loop, probably because each process wakes with cold caches. No single
function held more than 10%, and jemalloc gained only 5%. The fix was fewer messages. The order of additions
depends only on the groups, so the number of slices is free to follow the network without changing a bit of the
result. With slices of at least 64 KB on one host the all-reduce becomes a tree of 2 messages per partition, and
the step at 1,000 partitions fell from 163 to 92 ms. On a network the minimum slice is 2 KB.

## On real machines, messages cost more still

998 one-core machines took 135 to 144 ms per step, in eight dependent rounds and 72 messages per worker. Their
network is a tunnel that costs the same core about 0.4 ms per message.

### Slices of the all-reduce

Step times on these machines drift by 30% within a minute, so separate runs could not rank the options. A test build
switched between them every three steps of one job. These are medians over about 40 steps each on 64 machines at
400 Mbit/s; "after the last" is the step minus the slowest worker's time to reach the all-reduce.

| Slices of 21 KB | Messages of most workers | Step, 20M nodes | After the last | Step, 1.3M nodes | After the last |
|---|---|---|---|---|---|
| 8 (before) | 21 | 307 ms | 18.8 ms | 82 ms | 19.5 ms |
| 5 | 18 | 278 ms | 13.3 ms | 69 ms | 16.3 ms |
| **2** | 2 | 249 ms | 12.2 ms | 60 ms | 16.7 ms |
| 1 | 1 | 250 ms | 17.6 ms | 72 ms | 18.7 ms |

Messages cost most on the slowest machine, which receives them while it still computes. One tree loses to two because
its root sends 14 whole vectors through a capped link. The minimum slice is now 8 KB everywhere, and the special
case for one host is gone.

Tried in the same way, without a gain that exceeded the noise: groups of 4, yielding the processor after forwarding a
result, a short scheduler slice for the network thread, and delayed acknowledgments. A lower priority for the
training thread saved about 3 ms, but would starve it beside any other busy process.

### Forwarding during the all-reduce

Hops 2 and 3 of a relayed round ran at the start of the next step. A thread that forwards on arrival would have needed
locks in every round and its own rules for probing a silent peer. Posted receives need neither: a round starts just
before the all-reduce, the training thread is idle from then on, and its wait runs the handlers.

### Routing within a residue class

A small channel between partitions i and j has the phase (i + j) mod S, so in one step a partition addresses one
residue class, an eighth of all partitions. The first hop now enters that class and the others stay in it: 13
messages instead of 27, for the same frames. Digits centered on zero make the peers mutual, which halves the
connections. With relaying forced on 64 machines and 1.3 million nodes, the step fell from 52 to 38 ms (separate
runs). It stays off below 100 neighbors, where the larger rounds of evaluations would share the route.

### A failure: pacing large rounds

A fresh round of 13 MB per worker takes 0.6 to 0.9 s at 400 Mbit/s, against 0.27 s on the wire. All 63 flows start at
once, and one machine retransmitted 9% of its bytes. So each worker was made to send in ring order, a bounded number
of bytes ahead of the peer that it was receiving from. One run each:

| Window | First step | Step with an evaluation | Final pass and checkpoint |
|---|---|---|---|
| None | 2.7 s | 816 ms | 2.6 s |
| 0.4 MB | 2.4 s | 848 ms | 4.4 s |
| 1 MB | 2.4 s | 854 ms | 4.8 s |
| 2 MB | 2.0 s | 729 ms | 4.1 s |

In lockstep, every delayed peer holds up all later messages, and the final checkpoint's traffic delays many. It was
dropped.

# All-reduce and all-to-all at up to 1,000 partitions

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

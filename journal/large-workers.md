# Workers with many cores

## Problem

No worker had run with more than 16 threads, and three parts did not scale: TLS ran on one thread, the drift predictor's fit was
serial, and nothing kept rows on the NUMA node of the threads that use them.

## The predictor's fit

Gauss-Jordan elimination now works on blocks of 32, so nearly all of it is matrix products, and those and the three large products
run on all threads. The result does not depend on the thread count. On rows of rank 3, the worst conditioning that the penalty
allows, the forecast's error is 0.15 to 0.18% at every width from 16 to 1,024.

`exchange_regression` times one point's fit. One thread of a busy Zen 5 took 0.03, 2.7 and 297 ms at the widths 32, 256 and 1,024.
The old code was not timed beside it. The maps of the phases still use at most one thread each.

## TLS

| Option | Consequence |
|---|---|
| One event loop on several threads, with a strand per connection | Every operation pays for the strand, also on one core |
| **One event loop per thread, and a connection stays on one** | Nothing changes on one core |

Handlers still run one at a time, under a mutex, so no protocol above had to change. A worker has one network thread per four cores,
at most 8, and one on loopback. The gain by itself was not measured: on the test machines the tunnel is the limit.

## NUMA

| Option | Consequence |
|---|---|
| Interleave all pages | Half of all accesses are remote on two sockets |
| Pin threads and bind arrays | Needs libnuma, and fights a scheduler's or user's own placement |
| **Give each node the same share of every pass** | First touch then places the rows. A thread that runs out takes another node's tasks, so a wrong placement costs only time |

**No machine with two NUMA nodes was available**, so this has a unit test and no measurement. The features are first touched
together with their halo rows, which shifts their boundary between the nodes.

## A whole worker

[The benchmarks page](benchmarks-0.2.0.md#threads) has the figures. At commit c508524, on another host, 8 threads had
reached 32 to 34% of 32 independent jobs, 16 threads 52 and 61%, and 32 threads 82 and 92%. Those three runs were ended after 260 s, before the
cases with a peer, because one thread of that host computed only 0.12 million nodes per second. The runs on
[300 million nodes](full-size-run.md) measure a whole worker with its exchange, but only at 8 threads.

A run with 50,000 nodes per core gave an impossible 177%. Its independent jobs were below the 100,000 nodes from which
`auto` chooses int8, so the benchmark now names the precision.

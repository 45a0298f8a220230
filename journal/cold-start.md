# A cold start through a full link

**Decision:** probes read no shard table, a worker opens further connections only while they are fast and restarts a stalled
download, control connections back off less, and the leader awaits silent workers while its own link loses packets.

## Problem

While 1,000 workers downloaded the dataset from the coordinator's machine, three healthy ones were declared lost.

## Reproduction

`python -m bench.cold_start DATASET` puts the coordinator and nginx behind one link with a short queue that drops its excess. 32
workers load a road-sensor graph of 320,000 nodes, with an MTU of 60,000. The link's rate and queue are scaled to give each
connection about a packet per second. The dataset has 69 MB, and each worker needs the shard table of 1.5 MB: 117 MB in all. The
host was overloaded by other work throughout. The figures are from an earlier form of that script, and from 0.4.1 with only
these changes and the [send window](relays.md#large-rounds).

At 20 Mbit/s and 8 packets, 0.4.1 lost 48% of all packets and evicted 12 workers. There were three causes.

1. **Needless bytes.** Every idle worker probes the datasets of all jobs, and each probe downloaded the shard table. With the
   repeated loads after evictions, the server sent 229 MB.
2. **Heartbeats need acknowledgments,** which share the full direction. After a timeout, TCP sends nothing new until the oldest
   segment is acknowledged, and doubles its wait with each loss. After 5 s the worker reconnects, and its handshake fares worse.
3. **Stalled downloads.** The same backoff left single connections silent for up to a minute, long after the link had become idle.

## What each change gains

40 Mbit/s and 8 packets, where the bytes take 23.4 s. Three runs each; the first two rows alternated.

| Cumulative change | Loading and set-up, s | MB served | Evictions | Exclusions | Reconnections to the leader |
|---|---|---|---|---|---|
| None | 53, 40, 61 | 201, 149, 213 | 3, 0, 1 | 1, 1, 1 | 24, 16, 43 |
| Probes without the table, a window of requests, linear timeouts, and the leader's evidence | 70, 41, 67 | 121, 121, 122 | 0 | 0, 0, 1 | 2, 1, 1 |
| **Restarts after 4 s, and a retransmission timeout of at most 2 s** | **28, 30, 32** | 131, 130, 133 | 0 | 0 | 7, 4, 1 |

One run of the final script and build took 35 s, with no eviction or exclusion. The parts of a row were not timed by themselves, except at 20 Mbit/s, in one run each: without the leader's evidence, one worker was
still evicted, and so it was with the first form of that evidence.

- **A wrong guess:** that fewer connections would end the losses. With one per worker, 38% of the packets were still lost. A
  connection that is clocked by acknowledgments takes each free slot of the queue, so a retransmission rarely finds one. And one
  stalled connection then stops its whole worker, which made the second row slower than the first.
- **The evidence** is that an eighth of the workers, and at least three, received a packet only after its retransmission within the
  last timeout. A dead machine or a broken link never gives it. Sampled at heartbeats, it was too sparse, because those arrive when
  packets pass. It is now sampled in every check while some worker is overdue. It delays an eviction by at most two minutes, and never
  that of a paused process, whose host responds.

## Not built

| Option | Reason |
|---|---|
| The leader admits a few downloads at a time | It does not know the server's capacity, and an object store would be slowed |
| Heartbeats over UDP | A second channel with its own authentication and port |
| Only a worker's own part of the shard table | It is 2% of the bytes with 64 workers, but a quarter with 1,000 |

None of this has run with 1,000 workers.

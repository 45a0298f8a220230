# Pacing checkpoint replicas

## Problem

A main-job partition saves up to 39 MiB of caches, which is 0.8 s of a 400 Mbit/s link. The all-reduce of every
step crosses the same link several times. Separate connections do not help when the queue is in the link.

## Options

Set-up: 1 million nodes, 4 one-thread workers in network namespaces capped with `tc tbf` at 400 Mbit/s, TLS, 200
steps, a checkpoint of 18 MB per worker every 50. The host was shared and overloaded (load 48 to 81 on 26 cores), so
step times there say nothing. The table shows the round trip of `ping` between two workers, every 10 ms during the
steps, which the kernel answers. One run each.

| In flight | Round trip p90 | p99 | Maximum |
|---|---|---|---|
| No checkpoints | 0.1 ms | 0.1 ms | 0.4 ms |
| 8 chunks of 256 KiB | 4.9 ms | 10.0 ms | 12.6 ms |
| 1 chunk of 256 KiB | 2.2 ms | 8.5 ms | 10.9 ms |
| **1 chunk of 64 KiB** | 0.1 ms | 0.9 ms | 5.7 ms |

One acknowledged chunk needs no knowledge of the link's rate, and it slows down by itself when rows are queued. Its
limit is 64 KiB per round trip: about 23 MB/s at 1.5 ms and 400 Mbit/s by calculation, or under 2 s for 39 MiB.
Whenever something waits for the transfer (the final save, a restore, a move, SIGTERM, an overdue checkpoint), it
switches to the first row.

## Processor time

Per checkpoint of 18 MB, from each thread's scheduler statistics, with 9 more checkpoints against none:

| Thread | Time |
|---|---|
| Network: TLS, TCP and the emulated link, in both directions | 81 ms |
| Receiving a replica: checksum and write | 32 ms |
| Writing and sending the own pieces | 23 ms |
| The snapshot, on the step's thread (wall time) | 23 ms |
| Deleting and scrubbing | 7 ms |

That is 9 ms per MB on this overloaded host. The profile was flat, with context switches first, and XXH3 below 0.3% of
the process. Overlapping the local sync with the transfer was not built: syncing 30 MB took 9 to 11 ms here.

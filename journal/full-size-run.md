# The run on 300 million nodes

**Partly superseded:** the times of saves and recoveries; see [striped-checkpoints](striped-checkpoints.md).

## Problem

Every figure for 300 million nodes was a projection from two partitions. No run had exceeded 2^32 edges, and no test machine
can store the dataset.

## The dataset

| Option | Consequence |
|---|---|
| A `Dataset` implementation that generates rows | Skips the format, the checksums and the HTTP client, and puts benchmark code into the worker |
| Sparse files that hold each machine's own shards | The partition map and the placement must be known in advance, and a spare has nothing |
| **A loopback HTTP server that generates any byte range** | The product is unchanged. Every block's hash must be computed once, which takes 13 core-minutes |

The server uses the code of `generate road-sensor`, and a test compares their graphs. Its shards follow a Morton curve over the
districts. That gives 32.8% boundary nodes, where the partitioner gives 34 to 36% on smaller graphs.

The independent check reads the three-hop neighborhoods of 2,000 random nodes. It omits the 36 that are next to a hub, whose
neighborhoods hold up to 15 million nodes.

Nothing broke at 2^32 edges in `plan`, the leader, the workers or `export`: edge counts were already 64 bits wide, and a partition
has 53 million. `prepare` was not run at that size.

## Rehearsal: 30 million nodes on 10 machines

| Job | Result |
|---|---|
| Default, to 95% | 200 s, 28 steps, 96.8%. The guard of that time went fresh at step 9, and steps took 4.6 s instead of 2.1 |
| `--guard off` | 142 s, 28 steps, 95.6% |
| One worker stopped | 69 s from the detection to training |

Both exported jobs matched the independent pass on all of 1,970 nodes.

**Replica repair filled the link that the recovery needed.** The spare fetched its 2 GB piece at 45 MB/s. The first guess was the
holder's disk, since every read opens the file again and so has no readahead. But it waited for no I/O, and a probe read 2 GB/s
with or without advice. Its counters showed that it sent about 17 GB instead of 6. The leader gave each missing replica a new
target after 10, 20 and 40 s, and every earlier target finished its copy too. The first interval now grows with the piece.

**The background window** of one 64 KiB chunk per round trip would have taken about 100 s for 2 GB. That was found by reading and
changed before the rehearsal, so its gain was not measured.

## Full size: 100 machines

[The benchmarks page](benchmarks-0.2.0.md#300-million-nodes) has the results. Phases are those of the slowest worker, in seconds.

| Job, in order | Load | Set-up | Restore | Steps | Evaluations | Snapshots | Results | `job_seconds` |
|---|---|---|---|---|---|---|---|---|
| 48 steps, one machine destroyed, 26 steps repeated | 18 | 49 | 58 | 218 | 80 | 6 | 19 | 483 |
| To 95%, cancelled | | | | | | | | |
| To 95%, from cached shards | 1 | 17 | 1 | 117 | 37 | 5 | 22 | 296 |

All three stayed stale after their first step, which takes 17 s because it sends every row, and passed 95% at step 36. The two
that finished computed every pass, 15% and 8% of them late.

**The cancelled job had finished its steps.** One connection for a replica of its last checkpoint failed after 10 s, which is the
handshake's timeout, while the exact pass filled the target's link. The retry worked, but needed over a minute on a slow pair of
machines, and the error stayed set meanwhile. After 30 s the leader excluded the worker and rolled back to step 1. A retry that
makes progress now clears the error, up to three times per checkpoint. Step 1 had been saved because the checkpoint period
included the set-up; it now starts with the first step. Both fixes came after the machines were gone.

**Slow pairs of machines** set the time of a checkpoint: most replicas had long arrived when the last few were still travelling at
20 to 30 MB/s. The shorter retransmission timeout was a suspect. But those connections had 1.5 MB in flight with round trips of 45
to 77 ms instead of 2, so the queue is in the tunnel.

**The recovery** took 86 s, longer than in the rehearsal despite the fix. It was not broken down further than the table's phases.
Every partition repeats its set-up, because its log of set-up messages would exceed the limit, and all return their caches.

## Next, in order of expected gain

1. Spread a large replica over several targets, so that no single pair sets the time.
2. Evaluations are a quarter of the training time at one per four steps.
3. The step is 3.7 times its arithmetic: 2.1 trillion 8-bit multiply-adds per worker at an assumed 500 billion per core and second,
   the predictor's products in bf16, and the aggregation. In the rehearsal the training threads were busy for three quarters of it.
4. `export` spends about 20 s on the download and most of the rest on one thread.

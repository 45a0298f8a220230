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

## Where the cost of a checkpoint was

Periodic checkpoints cost 5% of the one-host main job, and the steps after a snapshot were its slowest. The guess was
the link's queue. But a profile of 60 steps with five more checkpoints against none showed processor time: about
290 ms per checkpoint of 27 MB, on a worker's only core, packed into the four steps that the transfer lasted. On 64
real machines the 15 steps after a snapshot took 370 ms instead of 245.

| Thread | Per checkpoint | Mostly |
|---|---|---|
| Network | 160 ms | One system call per TLS record, BBR's pacing timers, AES |
| Receiving a replica | 38 ms | Clearing new pages of the page cache |
| Writing the own pieces | 31 ms | The same, and XXH3 with SSE2 only |
| Deleting | 16 ms | Freeing those pages |
| The snapshot, on the step's thread | 40 to 90 ms | The first touch of its buffer, then the wait for the slowest neighbor's checksums |

These virtual machines return free pages to their host, so the first touch of a page costs 1 to 4 ms per MB, ten times
more than copying it.

| Change | Gain by itself |
|---|---|
| `O_DIRECT` through a 2 MiB block | Writing and deleting 26 MiB in a test program: 27 ms of processor time in 64 KiB appends, 14 ms in aligned buffered megabytes, 4 ms direct. In the job, the three storage threads fell from 76 to 44 ms |
| Several TLS records per system call (`TlsStream`) | Network thread: 121 to 104 ms per checkpoint, and 23% less for the steps' own traffic |
| CUBIC instead of BBR ([congestion-control.md](congestion-control.md)) | Network thread: about 160 to 124 ms, in separate runs |
| Pacing a periodic checkpoint at 4 MiB/s per thread | No processor time saved. It falls on about 33 steps instead of 4 |
| XXH3 with run-time dispatch; the references' checksums travel during the copy | Not measured apart |
| Reusing the last snapshot's buffer | Four snapshots of a 400-step job: 0.35 to 0.23 s. The p99 step fell from 1.62 to 1.33 times the median (one run each; 1.50 in a run without periodic checkpoints, so noise is as large) |
| Scrubs evict what they read | 211 to 189 ms per job, which is less than the guess of 150 ms saved. It stays because the scrub now checks the device, not a cached copy |

The figures in the job are from one run each of 90 steps with five more checkpoints against none, scaled to equal time
of the training threads, because other tenants changed the host's speed by 25% between runs.

Before the last two changes, 400 steps took 59.5 s with three periodic checkpoints and 57.5 s without, but 0.8 s of
that difference was in the set-up, and the steps and snapshots differed by 1.2 s, or 2%. The workers' threads outside
training used 1.2 s more, which agrees.

Pacing has a price: a crash loses up to a third of an interval more. With the default of five minutes, it is 7 s for the
main job, and 13 s for a real-size partition with 64 threads. A checkpoint that was requested, or that anything waits
for, is not paced. The archive keeps buffered writes, since direct ones are synchronous round trips on a network file
system.

## Options that were not built

| Option | Would save | Why not |
|---|---|---|
| Omitting zero rows | 9% of the bytes: 37% of the last layer's gradient rows are zero | Too little for a second format |
| Entropy coding of the bf16 exponents | 40% of the bytes (9.7 bits per value), so about 50 ms per checkpoint and 0.2 s at the end | It costs about 12 ms on the step's thread or a second buffer, and a new library, for under 1% of the job |
| Storing the references as the second replica | All traffic. A sender's references equal its neighbors' caches, so every cache already exists on other workers | Two neighbors may share a machine, a restore would need every neighbor, and a piece would no longer be one file with one checksum on two machines |
| Idle priority for the writer's thread | Its time would fall into the waits of a step | On a loaded machine the checkpoint would starve, while it holds mutexes that heartbeats need |

## The end of a job

After the last step, a main-job worker sends 27 MB of caches and 21 MB of fp32 rows for the exact pass, which is 0.96 s
at 400 Mbit/s. The snapshot, the pass and the commit took 1.2 to 1.8 s together in three runs of 400 steps, so the link
explains most of it, and only fewer bytes would shorten it.

## Slow pairs of machines

On 100 machines, a few replicas travelled at 20 to 30 MB/s where most had 170, and set the time of every checkpoint ([full-size-run.md](full-size-run.md)).

| Option | Consequence |
|---|---|
| Stripe each cache over k targets | A slow pair carries 1/k of it, but k times as many pairs are used. A piece is no longer one file, which changes manifests, archives, exports and repair. [Built later](striped-checkpoints.md) for large caches |
| Send to two targets and keep the first | Doubles the traffic of every checkpoint. Not built |
| **The leader compares the rates, and gives a slow transfer another target** | It loses what was sent, at most twice per generation, and later checkpoints keep the fast pair. A restore from the only remaining holder still depends on one pair |

A job of one step on four workers with caches of 12 MB, and one direction of one pair capped at 4 Mbit/s, took 48 s without this and 15 s with it. Without the cap it took 5 to 10 s (one run each, overloaded host).

## The detailed rules of 0.4.0

| Situation | Behavior |
|---|---|
| A checkpoint is due | Every `--checkpoint-interval` steps; after each period; on request; on SIGTERM; at the end |
| The previous one is not saved yet | The step waits up to 0.5 s. After that, or without a leader, the checkpoint is taken at the first step after the commit |
| Steps are running | A replica travels in small chunks, so step traffic does not queue behind it: at 4 MiB/s per thread, or fast enough to finish within a third of the interval and within 10 s |
| Something waits for the checkpoint | It travels at the link's full speed |
| A disk is full, or a sync fails | The worker rewrites the piece from memory until that succeeds or it is excluded |
| A disk blocks | An operation fails after one failure timeout, plus 1 s per MiB. In an archive it fails after three |
| A piece has 4 MiB or more | It bypasses the page cache, where the file system allows |
| A stored file is deleted, truncated or corrupted | The leader has the replica re-created. A worker checks the files of its 4 latest jobs and 16 others each second, and scrubs them at 4 MiB/s |
| A file cannot be read | It stays on disk, but counts as a replica again only once its checksum is verified. The leader has it re-created meanwhile |
| A holder returns after its replicas were re-created | The leader deletes all but two replicas of each cache and results piece |
| A cache has segments | Up to four targets each take the next piece when they are idle, and duplicate a transfer that they can finish twice as fast. One working target suffices. A restore reads from all holders at once |
| The target of a smaller cache is slow | Once half of the caches have arrived, a transfer that has run for 2.5 s gets another target, if its rest would take twice as long as a whole one at their median rate. Later checkpoints keep that target. A partition changes it at most twice per generation, and never for a worse rack or a less healthy worker |
| A transfer is interrupted | It continues at its offset |

A worker that receives SIGTERM or SIGINT requests a checkpoint of the next step, stops stepping, and exits once
that step is saved and archived. The save waits for the archive for at most 12.5 s, since Slurm sends SIGKILL after
30 s by default. The worker exits after `--shutdown-timeout` (600 s) in any case. With no coordinator left, or no
leader for both 25 s and two failure timeouts, nothing can be committed, so the worker only finishes its part of the archive.

# Flat resources in a long job

## Problem

A one-hour soak failed its flat-resource check. The step history was a field of the model, so every worker held all of it
in memory, and wrote and replicated all of it at every checkpoint: 13 MB per piece at step 206,000. Keeping the records
serialized had only lowered the slope. `history.jsonl` must still have every step, across recoveries and clusters.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A denser record | Of 65 bytes, 48 are the digest, the loss and two errors. A quarter is all there is to gain, and the cost per checkpoint would still grow |
| Each partition stores its share | Divides the cost by the worker count, and still grows. The loss of any one cache's replicas would lose history |
| The leader keeps it in etcd | etcd would grow, the leader sees only a sample of the steps, and an archive needs no leader |
| Pieces that merge like a binary counter | Few pieces, but a merge rewrites half of the history at once |
| **Append-only pieces of at least 8,192 steps, which later manifests list again** | A checkpoint writes at most 0.53 MB of old records. The longest job has 122 such pieces |

## Decisions

- **A checkpoint seals the records, not a step count.** The piece is then born as an ordinary piece of that checkpoint,
  and receipts, commits, repair, drains and uploads needed only to accept an older step.
- **Five machines, not all.** The model is on every machine, and the history was too. At 1,000 workers, 122 pieces on each
  would add megabytes to every manifest. Partition 0 writes a piece to two machines, and the leader orders the other copies.
- **A lost piece blocks no commit.** Otherwise a file that no step needs would stop the job for good.
- **The leader names obsolete history pieces.** Listing the retained ones would grow every directive, and a worker could
  delete a piece that arrived after its directive was built.
- **The API lists them apart from `pieces`,** where a reader may check that all steps are equal.
- **An archive links them,** so each archived checkpoint is complete by itself and costs the same.

## Results

One worker, 200 nodes, 300,000 steps, a checkpoint every 2,000; one run each, side by side on a busy host:

| | Before | After |
|---|---|---|
| Last model piece | 18.2 MB | 0.6 MB |
| Checkpoint traffic | 1,378 MB | 55 MB |
| Peak memory of the worker | 65 MB | 27 MB |
| Peak memory of `export` | 222 MB | 28 MB |
| Processor time of `export` | 1.2 and 2.0 s | 1.5 and 1.6 s |

So the exports of 31 to 203 s in the earlier soaks were the saturated host's doing; formatting takes 5 us per step.

## The coordinator

The coordinator that never restarted grew too: 81 to 114 MB in 15 minutes, and still rising. heaptrack had found almost
nothing live. Its 192 handler threads each got a malloc arena, which keeps the memory of the largest request that the
thread ever served, and requests rotate through the threads. With two arenas, and nothing else changed in how it
allocates, it reached 56 MB in the same 15 minutes.

## The soak

58 minutes, 522 faults, 170 recoveries and 184,900 steps, all with the undisturbed digest, at a load average of 70 to 800.
All 46 resource series passed, with no allowance per step for memory. Peaks of the two halves, on the machine that never
restarted:

| | First half | Second half |
|---|---|---|
| Worker's memory | 54 MB | 57 MB |
| Worker's disk | 14 MB | 19 MB |
| Coordinator's memory | 59 MB | 63 MB |

The coordinator had not quite stopped. The per-thread caches of malloc, up to about 0.2 MB for each of 192 threads, would
explain that and bound it, but this was not measured.

The run as a whole failed, on a new fault that was wrong. It blocked all ports of the leader's machine and required
another leader. In minute 58 it came less than a second after two coordinators had restarted, so it hit one of only two
voters, and no quorum was left. When the rule was removed by hand, the cluster recovered in 5 s. The fault now leaves etcd's
ports open, which is also the case that it is meant to test: a leader that keeps its lease.

## Failed archives

A failed archive write was one event in the log, and was not tried again. Keeping the snapshot in memory for retries would
double a worker's peak at the next checkpoint, so after the commit a retry reads the worker's own store. Stalling the job
until the archive works was rejected: the results are safe on two machines, and the workers are needed. The leader
decides `archive_error` at the commit from positive evidence, a worker that has seen the complete checkpoint. That also
reports a directory that the workers do not share, where no write fails and no checkpoint ever appears.

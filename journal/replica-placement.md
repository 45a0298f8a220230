# Five spread replicas of what cannot be recomputed

**Problem.** An idle cluster gives a job of W workers the first W machine names, and release 0.3.0 kept all of its files there. On 64 machines, losing the first 16 destroyed the finished jobs of 2, 4, 8 and 16 workers, and losing the first two destroyed the smallest. `status` still said `succeeded`, and `export` blamed an unavailable cluster.

Repair, drains and the deletion of surplus replicas each had their own rule. Two further faults followed from that: [a running job kept its surplus](bugs/checkpoints.md#a-running-jobs-surplus-replicas-block-its-next-save), and [repair filled disks](bugs/checkpoints.md#repair-fills-disks-that-workers-share-with-coordinators).

## Placement

The shares are calculated, for 64 machines and one job of 2 workers.

| Option | Lost with the first 16 names | Lost with 16 random machines |
|---|---|---|
| The job's machines, as in 0.3.0 | always | 6% |
| Five machines by hash | 0.06% | 0.06% |
| Five machines, one per fifth of the names (chosen) | never | at most 0.06% |

Sixteen adjacent names touch at most three fifths, so two replicas remain. Spreading the job's workers instead was not built: it would send step traffic across racks, and leave a job of two workers with two replicas.

Caches and results are separated only by named racks. Spreading them over names would send gigabytes per checkpoint to distant machines on a guess, to protect files that can be recomputed.

After the change, the same job's model was on machines 1, 2, 25, 32, 45 and 57, and all six finished jobs were exported with their digests after the first 16 machines were erased.

## What success waits for

| Option | Outcome |
|---|---|
| Saving waits for five machines | One paused idle worker would delay each saved step by a failure timeout |
| Nothing waits | A rack that fails just after `succeeded` still destroys the job |
| Success waits without a limit | A worker that reaches only the leader would hold every job of a small cluster |
| Success waits up to three timeouts (chosen) | The job's workers are already free. The copies are ordered with the manifest, at the commit |

## Deletion

Surplus models and history pieces are never deleted: they are small, and a rule that cannot delete them cannot delete the last one. A running job keeps its caches on the workers with the fewest pieces. The rule for finished jobs, longest-running first, would leave a restarted member's replicas on the disks that need the space for the next save.

## Lost or unavailable

The first version dropped a holder from a piece's replica list as soon as two others were live. When five or six holders were killed within milliseconds, the message then named only the last two or three. Absent holders now stay listed until the file is fully replicated again. Because a dropped holder keeps its file, weights count as `lost` only once no known worker is down. A wrong `lost` would invite the deletion of a job that could return.

## The reserve

The leader skips workers whose reported space is too small, and each worker checks again before a copy, because reports are a second old and one directive orders up to 64 copies. A percentage was rejected: 5% of a large disk would stop repair with 50 GB free. New checkpoints may use the reserve, since refusing them would stop jobs that fit.

Deleting a running job's surplus was not enough for small disks: the test still failed 3 of 25 runs. The next save began 0.3 s after the restart, before the surplus was verified and deleted. Its replicas then went to other targets, and filled all four disks for good. So a copy of a cache or result now also leaves room for the next save of the worker's job.

## Cost

A selection over all workers for each piece would grow with pieces times workers. `ReplicaPlacement` first compares a file's holders with one best selection, computed once per pass, and considers all workers only if that improves the spread.

## The detailed rules of 0.4.0

The leader computes each file's *intended holders* whenever files or workers change, for running and finished jobs alike, and orders the copies of unfinished jobs first. It keeps the present holders where they give the same spread, and skips workers without room. Then:

1. Intended holders that lack the file copy it. A copy that does not end within a timeout goes to another worker, and from the third attempt on, to any rack.
2. If a cache or results piece has further replicas, its intended holders verify their checksums.
3. The further replicas are deleted, unless a download or a starting generation may be reading them. A running job keeps those on its least loaded workers, and a finished job those on the healthiest, then the longest-running ones. Replicas of retained models and history pieces are never deleted.

A worker that is excluded or draining, or whose disk fails, is given a copy only if the file would otherwise have a single replica. `halograph_under_replicated_jobs` counts the jobs that lack a replica; a running job needs only two for that.

When a worker is absent, even for seconds, the others re-create its replicas, and delete the surplus when it returns. That repair leaves a *reserve* free on each file system: 1 GiB, or a quarter of its size if that is less. Copies of weights and history may use half of it. Their second replica may use all of it if no other worker has room, and so may the history for a running job's partition 0. Other copies also leave room for the next save of the worker's job. A file for which no worker has room stays under-replicated, and a drain waits for it. `halograph workers` shows the free space.

# The structure of the leader

**Partly superseded:** its rules for an emptied or rolled-back store, which [restart-rule](restart-rule.md) replaced.

## The problem

The leader must never show a change that the store may not have, whether in a reply or in a directive. It must answer
any request the same way after a failover, and run unchanged in a seeded simulation.

| Option | Consequence |
|---|---|
| A mutex, with each operation writing to etcd itself | A write takes 2 ms to seconds and no mutex may be held across it, so every operation needs a second state for "being written" |
| Write first, then apply to memory | The same second state, and every decision must be checked again after its write |
| **One control thread changes memory, marks records, commits the batch, and only then sends** | Decisions are plain functions of one struct. A failed commit ends the term and discards the struct |

The cost is that a slow etcd delays every directive. It stops no step, because workers act on their last directive.
Datasets are opened on request and planner threads, which pass their results to the control thread.

All decisions are level-triggered: a job is examined when a heartbeat changes more than its step, and ten times a
second. No path from submission to the first step or from the last step to `succeeded` waits for that timer. On a
loaded host, generation 1 of a 999-worker job started 3 ms after the submission was accepted, and `succeeded` of a
four-worker job followed its last saved step by 2 ms.

## Replicas come from inventories, not from receipts

A receipt says where a worker wrote its piece. By the time that the last receipt arrives, that holder may have crashed
or lost its disk. The leader therefore indexes the inventories of live workers, and commits only when each piece is
in two machines' inventories. The same index drives re-replication, restore sources and downloads, so a replica that
is lost before its commit is repaired like any other. Without that, a spare that died while holding one uncommitted
replica would block every later checkpoint.

An upload takes the ID of its future job and goes straight to two workers, where it becomes an ordinary manifest.
Staging it on the leader was rejected: it would need the disk for every cache of the job, and a failover would lose it.

## `step` across failovers

Storing each reported step would cost one etcd write per request. Workers' steps never fall within a generation, so the
lowest partition's step is safe to report without a write: any later leader sees at least that. Two gaps remained.

- A new leader that has heard only some partitions may report one step more than the next leader hears from the
  others. Only that partial value is stored. Waiting for every partition instead would give 503 for a whole failure
  timeout whenever a machine takes the leader and a worker down together.
- A heartbeat may have been on its way since before the last leader's reply. Reports count only once the worker echoes
  this leader's term.

## The generation rises at the restart, not at the loss

Raising it at the loss looks safer, but it fences a paused worker even when nothing can replace it. With the rise
delayed until a new set of workers exists, a worker that wakes up without a spare continues, and no step is lost. One
transaction still raises the generation and fixes the manifest, because one thread does both.

## When a new leader may answer

A saved manifest is on two machines, so hearing all machines but one reveals any rollback of etcd.

| Option | Consequence |
|---|---|
| Always wait for all but one | If a rack takes the leader and two machines down, the job waits for a person although spares exist |
| Trust etcd when this process watched the previous leader | Two coordinator directories can be replaced while the third runs |
| **Always ask. After a cold start, wait without limit; after a watched failover, for one timeout** | A failover normally waits only for the workers to connect. Any later evidence starts the wait again |

Uncovered: two of three coordinator directories roll back while the third process runs, and both machines that hold the
manifest stay down for longer than the timeout.

The simulation found four faults here: a crash on a finished job's stale reports after its manifest was adopted; 404
instead of 503 from a store that was empty; a "verified" flag that itself came from the old copy, which let
`saved_step` fall from 46 to 15 and is now a term; and a requeued job that never shrank.

## An emptied store

An empty store lists no machine, so "all but one" was nobody. With the job's workers down, the API answered 404 after one
timeout, and a repeated submission made a second job. A store without jobs was also excused from waiting.

| Option | Consequence |
|---|---|
| List the workers' machines in `cluster.json` | A new worker would need a registration, and a batch script knows no names in advance |
| Every worker stores every job's ID and key | Each submission waits for all workers, or the gap stays |
| Only the number of machines | A new machine would stand in for a missing one, and the message could name none |
| **Every worker stores the list of machines, with a version** | Any one survivor names all others. A heartbeat carries only the version, and a burst of arrivals gives ten lists per timeout at most |

A version above the store's is evidence of a rollback, like a later manifest. The list carries the cluster's ID, because a
batch system may leave a worker's directory to the next allocation. Without any worker the leader still knows nothing, so
it accepts and denies no job until it lists two machines; no job could run before that anyway.

That left an empty store with only empty workers, which was written off as undecidable. It is not, if a coordinator's
directory survives: with an external etcd, or when only etcd's subdirectory was deleted.

| Option | Consequence |
|---|---|
| A marker that the cluster has existed | The leader would know that it must wait, but not for whom |
| Job IDs that carry a signature | The request itself then proves that the job existed, even if every disk is empty. But that only changes a status code: the list of jobs and the idempotency keys stay wrong, and nothing tells when to stop answering 503. |
| Followers send their lists to the leader | Also covers a leader with an empty directory next to an intact follower, but only if every submission waits for their answers. Not built. |
| **Each coordinator copies the list from the store, and reads its copy when it becomes the leader** | The same evidence as a worker's, before the first request |

With an external etcd that was emptied, the old build answered 404 in `test_external_etcd.py`; this one answers 503 and
names the two machines. What remains is an empty store, an empty leader and only empty workers.

## A leader that cannot be reached

A coordinator behind a firewall connects out, so it renews its lease, but no worker reaches it. It resigned only if it
had heard workers before, and then won the next election itself, since it campaigned first.

| Option | Consequence |
|---|---|
| Resign after a timeout without workers | While all workers are down, the leadership rotates and the API answers 503 |
| Followers revoke the lease of a leader that they cannot reach | One follower with a bad link deposes every leader |
| Resign if no worker is heard and a follower hears one | Built first. The worker on the leader's own machine passes the firewall, so the usual deployment stayed down |
| **Resign if a follower hears more workers** | Workers contact followers only while they have no leader, so the count is zero in normal operation. Each change raises the number of workers that reach the leader |

A simulation seed later had two workers on the leader's machine and two elsewhere, and the tie stalled its job for good. So a leader
that only one machine reaches also resigns if another machine reaches a follower.

The leader then skips elections for three timeouts. It resigns after three quarters of a timeout, before it would evict
the workers.

At first only the control port was judged. A leader whose HTTP port alone was blocked kept its jobs running, and every
request failed for as long as it led.

| Option | Consequence |
|---|---|
| Followers report failed forwards | Without a client there is no evidence, and a slow request looks like a blocked port |
| Followers probe with an HTTP request | 192 long polls occupy every handler, so users could depose a healthy leader |
| Forward requests over the control port | No election, but a second transport for uploads of up to 1 GB |
| **Followers probe with a TCP connection, and all that answer must agree** | The kernel accepts under any load. The leader must also reach a follower's port, or a firewall between the coordinators would rotate the leadership. |

## Cost at 1,000 workers

One coordinator and 1,000 worker processes on one loaded host (26 cores), 1 million nodes, 999 partitions, a failure
timeout of 30 s. CPU time of the coordinator process, without etcd, from one run:

| Phase | Cores |
|---|---|
| Idle | 0.17 |
| Submission to the second step | 0.24 |
| Training, at 2 steps a second | 0.20 |
| A checkpoint (manifest of 152 kB) | 0.19 |

The peak resident size was 147 MB. A heartbeat costs constant time. An assignment lists only the two pieces that its
partition reads, a manifest goes to three workers, and an unchanged directive is replaced by a keep-alive of a few bytes.

## The queue

Ordering users by their running workers starves the large job of anyone who has a long job running. Strict
first-come order idles the cluster for days behind one large job. Backfilling by deadline needs run times, which a
staleness guard and early stopping make unknown. Users therefore take turns, and a waiting job may be overtaken four
times. The number four was not tuned.

## A test that raced with the repair

`test_caches_are_rebuilt_when_both_replicas_are_gone` killed a worker, deleted the files of one cache, and expected a
rebuild. It failed once under load, and the output was lost. The guess was a checkpoint in flight at the kill.

48 runs, four at a time on two cores, passed. With a random delay before the kill and two runs on one core, 1 of 60 had no
rebuild. The killed worker held that cache's replica, so the leader ordered a copy to the third worker. It arrived 0.1 s
after the loss, between the test's listing and its deletions, and the job restored it. The system was right and the test's
premise was false. The test now waits for that copy, pauses the survivors while it deletes, and takes only one checkpoint.
Its assertions are unchanged.

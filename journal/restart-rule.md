# One restart rule

This replaces the witnesses, the lists of machines, the record manifests and the merge after a rollback. It supersedes the notes on [a lost cancellation](bugs/rollback.md#a-cancellation-that-only-a-late-machine-holds-is-lost-open), [an overwritten list](bugs/rollback.md#a-leader-overwrote-the-list-of-a-late-worker-and-with-it-a-revocation) and [a repeated `resume`](bugs/rollback.md#a-repeated-resume-gets-409-after-a-rollback-open). [docs/operations/etcd.md](../docs/operations/etcd.md) has the rule.

## Problem

In 0.3.0, workers held a second, partial copy of the store: each job's record beside its manifest, and users, drains and deletions in a list. A leader merged them field by field, and accepted a timeout instead of a reply. Request IDs were in neither copy. Four tests were expected to fail, and two patches for them had been discarded, because each new merge rule undid some other confirmed request. Since any two workers could hold a change, a restart also needed all machines but one.

## Options

| Option | Outcome |
|---|---|
| Further merge rules | Had failed twice. |
| A consensus protocol of our own instead of etcd | Not built. etcd still elects and fences the leader; only the detection of a rollback was missing. |
| The whole store in one file per change | Not built: 8 KB per job, so 16 MB per change and holder with 2,000 jobs. |
| A log of transactions, with separate snapshots | Not built: two transfer paths. |
| **The keys in the order of their last write** | Chosen. An update is the keys after a holder's index, and a whole copy is the same from index 0, in parts of 1 MB. With 500 jobs, a new user costs two holders under 1 KB in all, and a failover under 2 KB. |

## Decisions

- **W is 2 up to four machines.** With W = R = 3, four machines would restart without one, but would stop saving when two fail together. An existing test and the promise that two machines can save require the latter. The price is that four machines need all four after a power cut.
- **A holder that has kept running has no old disk.** Without that, a sole coordinator could not restart while one of three machines is down.
- **Votes belong to machines, and several workers of a machine hold copies.** With one worker per machine, the crash of one process would stop every local cluster of two machines for good.
- **A crashed holder leaves at once.** It first stayed for three failure timeouts, and a test with four crashes in a row on six machines stalled. Only a worker that got SIGTERM stays now.
- **Generations and manifests wait for their confirmation.** That adds one round of syncs to a start and to a save, which was not timed. Workers are then never ahead of the adopted history, so the restored generations, the possibly saved checkpoints and the unverified workers are gone, and running jobs continue through a rollback.
- **Adoption ends the term.** The next leader loads the store as usual, so no second code path builds the state. It costs an election.
- **Two of three etcd members may restart.** They can lose the last commits if one directory is old, which is a rollback like any other. On 16 machines, training continued 12 s after a power cut without two workers, and 36 s after one without a coordinator (one run each). Both had needed an administrator.
- **No single function applies a change.** About 90 places edit records and mark them. All writes do pass through `take_pending_writes`, which gives them their version.

## The model

`restart_rule_model_test.cc` visits every state of two to five holders with up to three commits (two for five holders), any rollback of the store, one old disk at a time, and no help from clocks. It uses the product's quorum functions. It finds a lost change after each of these simplifications:

| Simplification | The loss |
|---|---|
| W + R = N + 1 | The only replying holder of the change has the old disk. |
| No promise of the term | An unconfirmed version on a minority outranks a later leader's confirmed one. |
| Holders change in one step | The old and the new set each form a quorum. |
| A leader abandons an inherited change at once | A lost commit had completed it, and the new set never learns of the abandonment. |

The model omits `remove-machine`, machines with several holders, and concurrent leaders. The simulation has all three.

## What no rule can do

We first expected all four tests to pass. Three of them replace one of two machines, and then start the replaced machine beside a snapshot of the other. Those are two outdated disks, and they hold the very bytes that an ordinary power cut leaves. So `test_returned_machine_does_not_hide_a_rollback` stays an expected failure. The other two demanded opposite results of the ensuing fork: that the late history wins, and that the served one does. Only a merge satisfies both. The leader now recognizes a confirmed version from which its store does not descend, stops serving, and lets an administrator choose. A copy records a confirmation only with the next change, so a fork of exactly one change goes unnoticed.

Five of 600 simulation seeds first failed to complete. Each destroyed a machine and then either restarted the rest of at most four machines, or had drained the cluster to two. The rule must wait there, so the simulated operator now runs `remove-machine` in those cases. Seeds with 9 to 12 machines assert that it never does.

## The detailed rules of 0.4.0

One reply fewer suffices if those workers have kept running, because none of their disks can be old. A holder with an empty directory does not count, but replies from all N always suffice. Of a machine with several workers, two to four hold a copy: any one stores a change for the machine, and all must reply.

**A cluster of up to four machines needs all of them after a power cut**, or `remove-machine` for those that stay off. The missing machine and one with an old disk may have been the only two with a change. Eight machines restart without any three holders.

| Event | The set of holders |
|---|---|
| A holder is lost, or its disk has failed | Another machine replaces it. Without one, the set shrinks, but not below three machines. After a SIGTERM, that waits for three failure timeouts, so that a stopped cluster keeps its holders. |
| So many holders get SIGTERM that fewer than W would stay | If workers stay on two machines, the set moves to those first. That delays the exits by at most one failure timeout. So a cluster that is stopped machine by machine restarts with the holders that stopped last. |
| A holder's machine is drained | It leaves the set before `drain` returns, if two others remain. |
| Fewer than W holders are up | The set cannot change. The error or the job's `reason` names the machines to start or to `remove-machine`. So a new machine replaces a dead one of two only after `remove-machine`. |

While fewer than W holders are up, nothing is saved, no generation starts, and changes get 503. Revocations, cancellations, resumptions, deletions and drains still take effect, as the error says, but a rollback can undo them until they are confirmed. Two kinds of change succeed even then: `remove-machine`, and changes of users before a new cluster has two machines.

Each commit has a *version*: the leader's term and an index. A term's first version waits until W holders have promised to store no lower term, so terms rise without a clock. A failover while the store keeps running needs no replies. After any other start, the API answers 503 while the leader does this:

1. It gives every worker up to one failure timeout to connect.
2. If a worker's copy has a later version than the store, it replaces the store's contents with that copy and resigns. The next leader starts again at step 1. Running jobs continue.
3. It waits for R of the holders that the latest version names, and of both sets during a change.

Every worker, and the file `machine_list` of each coordinator, stores the list of holders, so any one of them tells an emptied store which to ask. Without such a list, the store is a new cluster's. It names its first holders once two machines are up and, outside local clusters, a quarter of a failure timeout has passed. Until then, submissions, the lists of jobs and users, and an unknown job, user or token get 503. If an earlier holder connects before the new store has accepted a job, the earlier history replaces it, and users that were added meanwhile are kept.

The leader does not start a new cluster beside a damaged list, or one of release 0.3.0 or earlier. Start a holder, or restore the coordinators' directories. To start empty instead, delete the coordinators' directories and `cluster/` in each worker's.

A holder's file takes up to twice the store's size, and three times while it is rewritten.

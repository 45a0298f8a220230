# Restarting etcd members safely

## Problem

A coordinator restarts with the same command, and its directory may be empty or an old copy. Raft assumes that a member remembers what it acknowledged. `PlainEtcdRollsBackFrom20To10` shows the consequence with etcd 3.4.23: A and B commit saved=20 while C lags at 10, A goes down, B returns without the write and votes for C, and a linearizable read gives 10. It does so for both an empty and an old directory.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Recognize an old copy locally, by inode numbers or change times | A snapshot of a file system or virtual machine keeps them. |
| Keep the member's ID, and have the other two commit a barrier before it starts | Safe, since both then hold all that it ever acknowledged, and needs no change of membership. But the member votes before it has caught up, the old leader makes it panic (`tocommit is out of range`) unless leadership moves, and two coordinators can never restart without the third. |
| Without a quorum, `--force-new-cluster` on the most advanced log | It discards entries above the member's own commit index, which can trail what a client was told. |
| A one-time bootstrap command | `cluster init` runs on another machine than the coordinators, and a batch allocation wipes all disks. With three empty directories there is nothing to protect anyway. |
| **Never trust a stopped member: replace it through a learner, or compare all logs** | Chosen. |

## Decisions

- **The supervisor reads etcd's write-ahead log itself**, about 80 lines with the checksum. The alternative was to start each member in isolation and parse a log line, which needs a second set of ports and certificates that its peers reject.
- **The most advanced member invites exactly one other.** With two, an old copy and a lagging member could elect each other. The invited member does vote before it has caught up, but only a complete log can win; no restart without a quorum can avoid that.
- **A member that is down is removed.** With two voters, every committed entry is in both logs, so the pair can restart without the third even if one directory is old. To tell this case from an old copy that merely predates the third's return, each supervisor records the members in its directory, a learner is promoted only after both voters have recorded it, and only the record of the most advanced log counts. Removal is immediate when the port refuses connections, since such a member would be replaced anyway. It takes 30 s otherwise, since a paused member could still form a quorum later.
- **A commit compares and raises a counter in the leader key.** A retry after a lost response is then applied once, so an election inside etcd does not end the coordinator's term.
- **A follower revokes the lease of a leader whose port refuses connections.** Failover after SIGKILL took 0.08 to 0.20 s, against 4.55 s after SIGSTOP, where the 4 s lease must expire (five runs each, load average above 130). Writes are fenced by the comparison, so a wrong revocation costs only a term. An idle cluster kept one term for the 60 s that it was watched at that load.

## Failures and wrong guesses

- An empty member cannot join with `existing` before the cluster has had a leader (`incompatible with current running cluster`: no version is decided). The first two members therefore both start with `new` and a token that the first publishes.
- At first the third member took no part in that. The other two removed it because its port refused connections, and it joined as a learner, so a new cluster had two voters for a moment; `cluster up` merely waited that out. With no data there is nothing to protect, so the founder now invites both others, and a member that has never started gets 30 s like a learner.
- All scripted cases passed, and then 4 of the first 8 runs of `EtcdRandomFaultsTest` never regained a quorum. A crash during a promotion left the learner with the most advanced log, and a learner cannot campaign. Learners are now passed over; 40 of 40 runs passed. No run of either version lost a write.
- That leaves one hole. An entry can be committed by the leader and the just-promoted member before that member has stored its own promotion. If all three crash then and the leader's directory is lost too, the entry is lost. The workers' manifests cover saved steps in that case.
- Killing the three about 50 ms apart left a real cluster without a quorum for over three minutes. A survivor had proposed the removal of the first victim. etcd does not flush a commit index alone, so every restart saw the removed member as a voter with the longest log, started it, committed the removal again and lost the quorum with it. A member that exits because it was removed is now passed over, which costs one more round of about 5 s. `RegainsAQuorumAfterACrashDuringARemoval` builds that state; the old code looped in it too, but escaped within 36 s.
- On an overloaded host the tests timed out, and the logs showed members being restarted that were only slow. Every request had 1 s. One that timed out lost its connection, the next needed a TLS handshake, and that timed out too; a failed maintenance request even counted as a lost quorum. The timeouts now grow to 8 s with the time since the last quorum. With twelve tests at a time on two cores that other work shared, 12 of 43 failed before (343 s) and 1 after (80 s). The other load was lower in the second run, so this is not a controlled comparison. That one failure was a 5 MiB commit, so a request now also gets 2 s per MiB.
- etcd derives a new member's ID from its URL and the current second, and refuses a removed ID with `member not found`. A second replacement within one second retries until the next.

## Memory

A one-hour soak failed because one member's peaks rose from 200 to 334 MB. The records showed no plateau at all: every
member grew by about 25 MB a minute from its start, and fell only when a fault restarted it. The "usual 100 to 250 MB"
was the distance between two restarts. The peaks rose in the last ten minutes, when the host's load fell and checkpoints came
up to three times as fast.

A heap profile of an undisturbed cluster had all growth in Raft entries of 48 and 90 KB. The soak's graph has 40,000
shards, so its partition map takes 40 KB. Each checkpoint wrote it three times: in the job's record and the manifest at the
commit, and in the record again when the step was saved. etcd 3.4 keeps 5,000 entries behind its latest snapshot for slow
followers, and has no flag for that number.

| Guess | Finding |
|---|---|
| `--snapshot-count` is too high | It was already 1,000, which adds at most a fifth to the 5,000 |
| Manifests grow with their history pieces | True, but 25 pieces are about 5 KB of 90. The longest job has 122. |
| The database, or its defragmentation | At most 19 MB, and flat |
| The replay of the log after a restart | It explains why a restarted member can return to 190 MB at once, but not the growth |
| The dataset's description, which the record and the manifest both hold | 340 bytes |

| Option | Consequence |
|---|---|
| A lower `GOGC`, or `GOMEMLIMIT` | At most halves it, since the entries are live |
| Restart members in turn | Each restart is a change of membership, and leaves no spare voter meanwhile |
| Push large entries out with empty transactions | A hard bound, for about 70 more synced writes per checkpoint |
| Compress the values | The map of a real graph shrinks by a constant factor, and the events and history are still repeated |
| **Store what rarely changes under its checksum, and write only the segments that the store lacks** | One transaction still changes a job atomically. A job has up to about 20 keys instead of 2, and about 8 once it has ended. |

A sole member, two workers, the soak's graph and a checkpoint at every step; one run each, side by side:

| | Before | After |
|---|---|---|
| Mean transaction | 69 KB | 2.4 KB |
| Resident memory after 1,000 transactions | 160 MB | 58 MB |
| After 3,000 | 435 MB | 72 MB |
| After 6,000 | 838 MB | 90 MB |
| From 7,000 to 10,000 | 923 to 957 MB | 83 to 93 MB |
| The coordinator's directory, at most | 262 MB | 127 MB |

The database is mapped and so counts as resident. It now fills slowly, so it is defragmented 4 MiB above twice its live size
instead of 16. What still scales is the list of a checkpoint's own pieces, at 140 bytes per worker: it is new each time.

The soak was then run twice with its limits, workload and seed unchanged, and passed both times:

| Commit | Minutes | Faults | Steps | Peaks of the three members in the first half | In the second |
|---|---|---|---|---|---|
| 16f2dc3, the failure | 60 | 532 | 215,900 | 200, 237, 201 MB | **334**, 153, 189 MB |
| c174688 | 45 | 429 | 173,200 | 88, 77, 80 MB | 89, 79, 78 MB |
| 400462c | 60 | 489 | 135,250 | 94, 91, 92 MB | 92, 74, 84 MB |

The last run shared its cores with sanitized tests, and so had fewer checkpoints than the failure. Faults restart every
member within minutes, so a soak never reaches the plateau; only the run without faults above does.

## The control test failed in its set-up

`PlainEtcdRollsBackFrom20To10/Empty`, which runs etcd without the supervisor, failed once on a loaded host. For two minutes the emptied member B exited with "incompatible with current running cluster". The first guess, that C had stopped before it applied any entry, was wrong: the set-up already reads the first write from C.

An empty member joins only if a peer reports a cluster version. The Raft leader proposes that version in the background, after it has asked every member for its own, so a client's write can commit first. If C is killed between the two, it restarts with the version `not_decided`, and without a quorum it never gets one.

| Experiment with etcd 3.4.23 | C's version | B exits as incompatible |
|---|---|---|
| The unchanged test on a loaded host, printing the version | `not_decided` in 1 of 12 | Only that run |
| B is paused during the first write, which delays the leader's question | `not_decided` | 3 of 3 |
| The write waits until C reports the version | 3.4.0 | 0 of 3 |

The test now has that wait, and passed 40 of 40 runs under load; its assertions are unchanged.

## Flags of later versions

etcd 3.6 renamed `--experimental-peer-skip-client-san-verification`, and 3.7 drops the old name. Setting both names as environment variables needs no version check, but 3.6 may refuse to have both, which could not be tested. The supervisor therefore reads `etcd --version`. Only 3.4.23 and [3.5.16](bugs/untested-etcd-log-was-rewritten.md) have been run.

## Failover times and memory of release 0.1.0

| Event | Until a leader answers `/v1/health` |
|---|---|
| SIGKILL of the leader | 0.1 to 0.2 s; an election within etcd, if one is needed, times out after 0.5 to 1 s |
| SIGSTOP of the leader | 4.6 s; the lease lasts 4 s |
| Restart of all three | 1.1 to 1.7 s |
| Restart of a sole coordinator | 0.3 to 0.5 s |

These are five runs each of a `cluster up` cluster on loopback, on a 32-core machine with a load average above 130. Training steps continue during a failover.

etcd 3.4 keeps its last 5,000 to 6,000 transactions in memory, and Go's garbage collector doubles that. So a member's memory rises for the cluster's first 3,000 checkpoints, and then stays. A checkpoint writes only what has changed: about 4.5 KB, plus 140 bytes per worker. The partition map, the older events and the list of history pieces are not repeated.

| Workers per job | Resident memory of a member after 3,000 checkpoints or more |
|---|---|
| 2, with 40,000 shards | 90 MB, measured on a sole member up to 6,700 checkpoints |
| 64 | 150 MB, calculated |
| 1,000 | 1 GB, calculated |

## The detailed rules of 0.4.0

| Situation | What happens |
|---|---|
| The other two have a quorum | The member is removed, joins again with an empty directory as a learner, and votes once it has caught up. |
| No quorum, and all three coordinators run | They compare their logs, through the third if the link between two is cut. The most advanced member starts with one other, so only a complete log can win the election. The third joins as a learner. |
| One coordinator is down | The other two remove its member: at once if its port refuses connections, otherwise after 30 s. Both then hold every write, so either or both can restart without the third. |
| One or two coordinators restart, and the third, which was not removed, is down | They wait 15 to 30 s for it, because it may hold the only copy of a commit. They then restart from the more advanced of their logs, and the holders restore any confirmed change that it lacks. |
| A coordinator's disk has under 16 MiB free | Its member leaves while the other two vote, and joins again once 160 MB are free. |
| A sole coordinator | The member restarts on its directory, also with another host or other ports in `cluster.json`. |

With three coordinators, etcd itself loses no commit while at most one directory is empty, old or damaged at a time, unless another coordinator is absent from the restart.

Damage can also make a member apply other transactions than the rest, so a write is confirmed only once two members have applied it. Members compare their revisions and election keys every 5 s. One that differs from both others is replaced. If only two run, the third waits to join until one with every confirmed write has replaced the other.

A killed leader is replaced within about a second, and a paused one when its lease of 4 s ends. One that is blocked for 5 s, as by its log, resigns. So does one that cannot read a dataset to plan a move, once per generation of the job. Training steps continue meanwhile. A coordinator whose term has ended lets the others campaign first, for 2 s.

A link with a wrong MTU may pass the heartbeats of etcd's Raft leader and drop its entries. After about 15 s without a commit, its coordinator pauses that member for 3 s, so that the other two elect one of themselves. This needs three voting members. A member is removed only while both others receive large entries. A leader whose packets have not reached most workers for three timeouts resigns.

A leader behind a firewall may still renew its lease. So it asks the followers what they see. In either case below it resigns within a failure timeout, and does not campaign for three more.

| Port | The leader resigns if |
|---|---|
| Control | More workers reach only a follower than reach the leader, or only one machine reaches the leader and another reaches a follower. A leader with a backlog of heartbeats does not compare. |
| HTTP | No follower that answers can open a TCP connection to it, and the leader can open one to a follower's. A port that only clients cannot reach needs no new leader, because followers forward requests. |

Members take turns to compact and defragment their databases when those have doubled. The quota is 4 GiB, and a space alarm is cleared the same way. etcd preallocates its log in files of 64 MB, so a coordinator's directory takes 130 MB or more.

etcd 3.4 keeps its last 5,000 to 6,000 transactions in memory, so a member grows for the first 3,000 checkpoints: to 90 MB with jobs of 2 workers (measured), and to 1 GB with 1,000 (calculated).

# Checking the promises from outside

## Problem

The simulation checks the promises from inside, without TCP, TLS, HTTP or etcd, and its authors knew the code. The
checker in `tests/promises` was written from the documents alone, before reading any source, and had to work on real
machines too, where another tool injects the faults and a power loss kills the auditor with the worker.

All runs below shared a 32-core host whose load average was between 100 and 800.

## Design

| Question | Options | Choice |
|---|---|---|
| When to judge | While running, or from records | **Records.** One checker serves both settings, and a failure can be studied afterwards. |
| Was a piece on two machines when it was reported? | Read the replicas after the reply, or watch the directories | **Watch.** A read after the reply misses a replica that was 50 ms late, and races with deletion. The rename's `ctime` is compared with the first reply. |
| How to outlast the faults | One endless job, or a short job repeated | **Repeat.** Starts, results and deletions meet faults too, accuracy has a final step, and one reference serves every repetition. |
| Missing evidence | Pass, fail, or count apart | **Count apart.** A run fails if the undecided cases are as many as the confirmed ones. |

## It can fail

Each defect was planted in a scratch build, switched on in turn. The trainer's own check of row ages and its comparison
of reference checksums were removed. With no defect switched on, that build passed.

| Planted defect | Faults | Reported as |
|---|---|---|
| No wait for a late frame | 6 | 105 uses of rows older than S in the traces; 3 of 8 jobs with another digest |
| Commit after one replica | 3 | 60 of 255 pieces reported before their second copy existed. The copy did arrive, and every digest was right. |
| Caches of the previous checkpoint | 3 | 2 of 6 jobs differ, from the step after the restored one; in another run, also 324 uses of old rows |
| The same, with current version stamps | 3 | 2 of 6 jobs differ |
| First gradient after a recovery applied twice, with the counter corrected | 3 | 2 of 6 jobs differ |

The replies never showed the first defect, because a remaining internal check restarted the generation before the step
was reported. `falsifications.py` keeps 21 edits of correct records, at least one per promise, that must be reported.

## What it found

| Finding | Cause | Fix |
|---|---|---|
| Nearly every `recovering` reply had an empty `reason` | The outage's cause was dropped when the new generation started, which is before it trains | The generation keeps its cause |
| etcd had no quorum for over 3 minutes after all coordinators were killed | The kills were 50 ms apart, and the last coordinator removed the first one's member in between. That member had the longest log, was invited at every restart, applied its own removal and exited. | A removed member is passed over. 42 staggered kills on the old build did not hit the window again, so the regression test is a deterministic one in `tests/coordinator`. |
| A worker grew by 0.7 KB per step in the soak | The history was held as parsed protobuf records | `StepHistory` keeps it serialized. At step 97,000 of a small job with one recovery: 69 MB before, 48 MB after, from about 24 MB. Checkpoints have the same bytes. |

The history still grew, on disk too, until it moved into [append-only pieces](step-history.md).

## Where the checker was wrong

- **A manifest seemed late on the second machine, twice.** The leader revises a manifest at once when a job ends or a
  worker dies, and the first revision came and went between two scans. Excusing late manifests would have weakened the
  check. The auditor now reads inotify events, and a case is undecided only if such a file was seen.
- **An export exited with status 5** while every coordinator was down, as documented. The recorder now retries.
- **Soaks of 7 to 9 minutes failed on etcd's memory,** which rises for up to ten minutes and then swings between 100 and
  250 MB. One that restarted every coordinator every few seconds also failed on descriptors, when a follower first
  became the leader. The limits stayed, and a soak needs 25 minutes.

## Results

Six runs of 7 to 8 minutes (seeds 4 to 9), on builds with the first fix and, for seeds 7 to 9, the second:

| | |
|---|---|
| Faults; jobs; recoveries | 539; 436; 296 |
| Requests | 347,344 |
| Uses of rows within the bound | 4,281,740 |
| Pieces on two machines in time | 54,796, and 42 undecided |
| Step digests equal to the undisturbed run's | 330,613. 37 jobs diverged, each after a new map or a lost cache. |
| Jobs within one point of synchronous training | 436 |
| Violations | 0 |

Steps resumed 0.22 to 0.69 s after a SIGKILL of a worker (9 cases without another fault). In 115 cases of a brief pause,
a slow link or a coordinator's fault alone, no job rolled back. A separate run of 56 faults put all three coordinators
on old directories 11 times; the saved step never fell, and all 22,700 digests were equal.

On the build with all three fixes, the six pytest runs and runs of 43 and 27 faults (seeds 10 and 11) passed.

### Soaks

| Build | Minutes | Faults | Recoveries | Steps, all with the undisturbed digest | Resources |
|---|---|---|---|---|---|
| Before `StepHistory` | 60 | 580 | 184 | 206,150 | **Failed** 5 of 46 series |
| With it | 26 | 257 | 78 | 81,850 | Passed |

The hour broke no other promise. Four workers' memory failed: the peak of the one that never restarted went from 134 MB
in the first half to 199 MB. That worker's disk failed too, at 22 and then 47 MB, because each `model` piece had reached
13 MB of history; `StepHistory` does not change that. With it, the same worker's peak was 81 MB at step 82,000, against
about 102 MB before. The hour was not repeated.

Descriptors, threads and etcd's database (17 MB) and directory (274 MB) were flat. The coordinator that never restarted
went from 103 to 111 MB, which is within the limit but had not stopped. Without faults and with one malloc arena, a
leader was flat over 2,272 checkpoints, and heaptrack found under 2.5 MB live after 5 to 8 terms on loopback. With TLS,
the live heap rose from 9 to about 14 MB over 15 terms; the cause was not found.

Exporting these long jobs took from 31 to 203 s on the saturated host, which was not looked into.

## Review of the two corrections

An independent review found both slightly less strict than what they replaced. Both were then tightened.

- A transient file made a case undecided whatever its checksum and generation, and counted from the start of the
  previous scan (41 ms at the median). It must now match the piece's generation and checksum; the API gives no checksum
  of a manifest, so any revision of the right generation counts. inotify events have no timestamp. The time of reading
  one would raise false alarms whenever the auditor is descheduled, so a thread polls every 2 ms and records when it last
  found the queue empty. Three falsifications cover the checksum, the generation and the time.
- An export that wrongly exited with status 5 once was retried without a record, and had lost its `--retry-timeout`. It
  has the timeout again. Each retry is recorded with requests to every coordinator during the export, and is a violation
  if one of them answered throughout.

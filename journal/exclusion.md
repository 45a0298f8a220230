# A faulty machine is treated as a dead one

## The problem

Release 0.1.0 handled dead machines. Each kind of live, faulty one had its own rule, or none:

| Fault | What happened |
|---|---|
| A frozen disk | No checkpoint was saved again, while the job was `running` without a reason |
| A full disk, without a spare | The job held all its workers for good |
| Two full disks elsewhere | The leader remembered one failed replica target, and alternated between the two |
| A worker that crashes every 4 s | It always returned within the grace period, and the job's own backoff grew to minutes |
| One damaged copy of the dataset | The job failed |

## Deadlines

| Option | Outcome |
|---|---|
| The leader times each checkpoint | Not built. It knows neither the sizes nor the link's rate, and would exclude the partition with a hub |
| A watchdog reports the oldest open operation | Not built. The blocked thread stays blocked, so the replica server serves nothing, and a blocked archive stops every worker's checkpoints with no machine to exclude |
| **Operations run on a helper thread, and the caller gives up** | A blocked disk becomes a failing one, for which every caller has a path already. It costs a copy of each piece and two thread switches per MiB |

An abandoned operation may still take effect. So later operations on names fail until it has, and refused removals are repeated.
Reads continue, because a frozen file system serves them. Reading a dataset has a deadline on progress, since it can take minutes.

The worker, not the job, finds out whether its disk works again, with a probe file as large as the one that failed. Otherwise each
trial would cost a move, a timeout and a grace period.

A wrong guess was that the deadline could apply from the start. In the simulation, a worker that started on a blocked disk exited.

## One backoff

A flapping worker and a job that kills its worker look the same to the job. They differ while the worker is idle: only the first
keeps crashing. So the backoff is time *without a fault*, and it doubles only when a worker fails after its readmission. A worker that
crashes every 4 s never gets past the first 10 s, however long that lasts, and a job that needs it runs 10 s after its repair.

Two losses are tolerated, because a restarted worker is the fastest replacement and keeps the digest. For the same reason an excluded
worker gets the grace period: a disk that is full for half a minute then costs no step.

An error that every machine has, such as a dataset server that is down, would exclude one worker after another. So failed runs on three
machines clear those workers. To get that evidence without a spare, two members exchange their partitions. A damaged dataset then fails
`train` within three attempts instead of after two grace periods.

The job's own backoff stays, for crashes and failed runs alike. Without it, a job that runs out of memory would kill every spare three times.

## Events

A mass failure changed the stall's reason once per worker. Changes are now logged at doubling intervals: 64 losses write 3 events.
A checkpoint every 20 s would have filled the 200 events within about an hour, so a full log drops saved steps first.

## Measurements

`bench/faults.py` times 1,500 steps on 200,000 nodes and 4 workers, with one lasting fault, on a 32-core host.

| Fault | With a spare (s) | Without (s) |
|---|---|---|
| None | 31.5, 36.5, 35.3 | 31.1, 29.8, 42.1 |
| Killed | 35.6, 36.7, 36.3 | 64.6, 69.1, 70.3 |
| Silent | 45.5, 45.5, 56.3 | 77.9, 82.3, 82.9 |
| Blocked disk | 46.0, 44.4, 65.9 | 80.1, 98.1, 89.2 |
| Failing writes | 45.1, 42.9, 70.3 | 82.5, 104.6, 89.9 |
| Crash every 4 s | 37.7, 30.0, 56.0 | 79.0, 94.6, 81.9 |
| Damaged dataset | 34.9, 30.0, 51.9 | 66.3, 75.8, 75.9 |

The host's load rose from 64 to over 200 during the later runs, so the first run of each row is the most comparable. A faulty disk costs
what a silent machine does: one timeout more than a killed process. The failing writes come from a file size limit of 0, because a full disk
gains space as checkpoints are deleted. Release 0.1.0 was not timed, since most of these jobs never end there.

## 997 machines

On 999 virtual machines whose tunnel opens a link on demand after 30 s of silence, two of three 400-step jobs never passed step 2, and a 2-step job needed four recoveries. The one that ran without a fault followed that 2-step job directly. The network's own monitor listed missing links on three or four machines during each stall.

Each generation ended about 14 s after its start, when some pair could not connect for the 10 s of the failure timeout. The first two exclusions took the two spares, and both blamed the healthy side of a link to w0322. After the third, the job waited 30 s and shrank to 995 workers. A new partition map gives every worker new peers, whose links were cold, and three more workers were excluded within a second.

0.1.0 was not run on these machines, so it is unknown whether exclusion made this worse.

## Broken and slow links

Everything here was measured **in the simulation only**, on 4 to 16 machines. A link between two workers closes after 30 s of silence, and a host opens one link at a time, so that all of its links take 10 to 60 s. From seed 4,000,000 on, one machine also never reaches half of the others, and the job has two spares or none.

That reproduced the cascade: with slow links alone, 194 of 300 seeds excluded a healthy worker, and 167 excluded more than the two spares. Those small jobs still finished, so the lasting stall was not reproduced.

| Option | Outcome |
|---|---|
| A longer deadline for a first connection | Not built. A link that is cut before the job starts would cost three times a dead machine, and the next network is slower still |
| Repeating the generation on the same workers | Not built. It closes the pending handshakes, and gives no evidence about which end is at fault |
| **No link is broken while others are opening** | A cut in a running job still takes 1.25 timeouts, because nothing opens then. The wait ends after 13 timeouts, since one link may reopen for ever |
| **The suspect changes places with a spare, and only its third fault excludes it** | A wrong guess costs a restart and no spare. Each restart without a checkpoint doubles the wait |
| **A broken link counts against both ends, across generations** | The second link of a bad machine identifies it |
| **A waiting worker also reports the links that it is still connecting** | It used to report only the one that it waits for, so both ends had the same count |

| Build | Seeds that exclude a healthy worker: slow links | With a bad machine too |
|---|---|---|
| Before | 22 of 40 | 33 of 40 |
| Without the wait for opening links | 1 of 40 | 3 of 40 |
| Without the count across generations | Not run | 0 of 40 |
| Without the report of connecting links | Not run | 0 of 40 |
| All four | 0 of 300 | 0 of 100 |

So these seeds show no gain of either of the last two while the other is present. A unit test covers the count. With slow links alone, 15 of 300 jobs still restart, against 194.

The simulation also showed that a spare gave up a checkpoint piece after half a timeout, before its link to the holder had opened, and that counted as its fault. It now tries for two timeouts.

A worker that is still loading for an aborted generation answers no peer of the next one, which looked like broken links. It now says so, and its links are judged one timeout after it is ready.

A single cut link still has no identifiable faulty end. Without a spare, either may be excluded.

## Hung threads

| Evidence of progress | Outcome |
|---|---|
| A multiple of the earlier step times | Not built. The set-up, an evaluation and a fresh step have no precedent, and a false exclusion repeats on every worker |
| The process's CPU time | Not built. Heartbeats and replicas use some, so it needs a threshold, which a starved worker would miss |
| **The CPU clocks of the training thread and its pool** | Exactly constant during a deadlock, a blocked system call or a stopped thread. The deadline is three timeouts, because the thread may block on its disk for one |
| **A flag that each task of the pool sets** | Finds an endless loop. Serial parts of a set-up have no tasks, so this deadline is 30 minutes. That figure is a margin, not a measurement |

Waits for a peer, the leader, shards or a piece do not count, but only while the thread has no reason to wake up. So a thread that is frozen inside a wait is found too, and so is a quorum's thread. Workers that all wait for each other, which would be a bug of the protocol, are not found.

`bench/faults.py` stops one real training thread with ptrace. These are 1,000 steps on 5,000 nodes and 4 workers, on two cores of an overloaded host:

| Fault | With a spare (s) | Without (s) |
|---|---|---|
| None | 8.9, 11.8, 11.5 | 6.4, 9.3, 9.0 |
| Silent | 18.4, 20.4, 18.8 | 44.9, 47.9, 47.1 |
| Hung thread | 36.9, 40.3, 40.0 | 45.6, 67.7, 67.0 |

So a hang costs two timeouts more than a dead machine. In the run of 45.6 s the thread probably held a mutex, which stops the heartbeats too.

## Exclusions across failovers

A worker's record holds its fault count, broken links, exclusion and cause, and a job's entry its failure count and the end of its backoff. The time of a worker's last fault is not stored, because a lasting fault changes it ten times a second. A new leader therefore starts that backoff again, at the same length.

## The detailed rules of 0.4.0

| Event | The worker is |
|---|---|
| Its process crashes, or its machine reboots | Lost, as soon as its address refuses a connection |
| Its machine goes silent | Lost at its job's wait limit, and after one timeout (10 s) at the latest. The leader's own delays do not count |
| It gets SIGTERM | Replaced after a checkpoint |
| Its disk is full, fails or blocks | Given no replicas at once, and excluded after one timeout |
| It cannot save its checkpoint for another reason | Excluded after three timeouts |
| Its training thread hangs | Excluded after three timeouts with work but no CPU time, or 30 minutes without finishing a tile |
| It sends heartbeats, but its link drops the leader's packets, as with a wrong MTU | Excluded after two timeouts |
| It is the suspect of a broken link | Exchanged with a spare, or else excluded at the wait limit |
| It is lost, exchanged or its run fails, for the third time | Excluded. Such faults are forgotten after ten minutes without one. A crash of the whole cluster does not count. |

The exclusion ends when the worker has had no fault for its **backoff**. That starts at one timeout, doubles with each exclusion, and grows eightfold once a job has continued without the worker, up to 43 minutes. A job that could not run without the worker, even after other jobs end, takes it after one timeout without a fault. `halograph drain MACHINE --undo` ends an exclusion at once. A new leader restarts each excluded worker's backoff. An excluded worker probes its disk with a file as large as the one that failed, up to 256 MiB, until the job or upload of that file has ended.

A link between two workers is broken after 1.25 timeouts without a new byte or an answer to a probe. Some networks open links slowly, so the leader also waits until no other link of the job has opened for one timeout, for up to 12 further timeouts. That quiet period doubles, up to four timeouts, each time that a broken link restarts the job without a checkpoint in between.

The *suspect* is the end whose machine has had more broken links, earlier generations included. If all workers wait for each other for three timeouts, the job restarts without a suspect.

| Case | Outcome |
|---|---|
| Four crashes or failed runs without a checkpoint or a new highest step | The job frees its workers and is `stalled` for half a timeout, doubled each time. `cancel` and `resume` resets that. |
| Repeated crashes, as when the kernel kills the job for its memory | At most 13 occur in the first hour. The job never fails, because machine faults look the same. |
| A run fails on one machine | A spare on another machine takes the partition, if there is one. |
| No worker can open the dataset | The job is `stalled` until probes pass. |
| A data file or the checkpoint is unreachable, or its reads block for three timeouts | The job tries again after at most three timeouts, and never fails. |
| Another error, such as a failed allocation, occurs on three machines or on all | The job fails after 120 attempts. |
| Runs fail on three machines, or on all | The cause is common to them, so no worker is excluded. That ends if fewer report an unreachable input within four timeouts of the first. |
| The dataset is damaged or has changed | Another machine tries the partition. The job fails if three machines, or all, find damage. |

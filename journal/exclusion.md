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

Not built, and not tested: repeating a generation on the same workers before a broken link excludes one, counting a broken link against both ends across generations, and a longer `--failure-timeout`. 0.1.0 was not run on these machines, so it is unknown whether exclusion made this worse.

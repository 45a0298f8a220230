# Loading, set-up and results

## Problem

On 64 one-core machines the main job of 0.1.0 spent 2.3 s in its set-up and 2.0 s in its results, and a cold start took
14 s before the first step. The measurements below use 16 such machines at 400 Mbit/s and 5 million nodes, which gives
partitions of the same size. Phases are those of the slowest worker.

## Where the time goes

A profile on one host put 36% of a one-step job's training thread in the kernel's clearing of new pages, and 19% in
building sparse matrices. On the machines the first share was 39%, or 1.0 to 1.2 s per job. Counters sampled every 100 ms
showed the rest:

| Phase | Seconds | Consists of | Floor from the link |
|---|---|---|---|
| Warm load | 0.4 | First touch of 67 MB | |
| Cold load | 3.0 to 3.8 | About 300 range requests, one after the other | 1.35 s |
| Set-up | 1.6 | 14 MB of features, 0.3 s of page faults, 0.3 s of arithmetic, and two waits for the slowest machine | 0.28 s |
| First step | 2.0 | 0.4 s of page faults, and four rounds that each end with 0.2 to 0.3 s of silence | 0.28 s |
| Results | 2.1 | 27 MB of caches, 18 MB of fp32 rows and 2.5 MB of predictions, with the link full most of the time | 0.95 s |

Do not profile on such a machine while timing a job: sampling on two of 16 tripled their system time and lengthened a
12-step job from 8 to 12 s.

## Changes

Every variant ended with the same `weights_digest`. Runs alternated.

| Change | Before | After |
|---|---|---|
| Four ranges in flight, in place of four connections within one range: cold load | 3.78, 3.02 s | 2.26, 2.20, 2.22, 2.02 s |
| Counting sort and fewer branches in the sparse matrices: set-up, medians of four | 1.66 s | 1.44 s |
| The same: results | 2.26 s | 1.78 s |
| A minimum retransmission timeout of 20 ms: first step, five runs | 1.99 to 2.19 s | 1.56 to 1.76 s |
| The same: `job_seconds` of 61 steps | 19.5, 17.7, 17.7 s | 18.0, 16.6, 17.2 s |

The sparse matrices save 0.1 s of processor time per job. Another series of four gave 1.51 against 1.46 s for the set-up
and 1.93 against 1.77 s for the results, so most of the larger gain in the table is noise.

**The silence after a round.** When 15 peers send a burst to one capped link, it drops packets, and a connection that lost
its last ones waits for TCP's timeout of at least 200 ms. [An earlier test](real-machines.md#a-wrong-guess-retransmission-timeouts)
had found no effect, but it timed stale steps, whose frames are small. The socket option needs Linux 6.15.

**The cold start on 64 machines** was not timed again. One server must send 4.3 GB, of which 2.6 GB are features that do
not compress. With 16 workers it reached 500 MB/s, at which 64 would need over 8 s.

## What failed

**Reusing freed pages** (commit 5ec5761). A job touches about 800 MB for a peak of 480, so a pool moved the huge pages of
freed blocks into new ones with `mremap`. System time per job was 1.26 s without it and 1.29 s with it. The likely reason is
that the expensive faults are the hypervisor's: these machines return idle memory to their host, and the kernel already
hands out freed pages first. The cost then follows the peak memory, at about 2 ms per MB.

**One heap arena that is never trimmed** changed nothing either.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Build the sparse matrices while the features travel | 0.2 s | Every layer factory would need a point at which it waits |
| Touch the job's memory during its waits, or keep it between jobs | 0.5 to 0.9 s | It helps only under a hypervisor that takes idle memory back, and an idle worker should hold none |
| Entropy coding of the final caches | 0.15 s | A new piece format |
| No caches in the final checkpoint | 0.5 s | [It breaks a promise](checkpoint-schedule.md) |

## The second round

Release 0.4.1 spent 23 s of the main job outside its steps, and about 2.4 s of even the smallest timed job were in no phase. These measurements use 16 pinned workers on one 32-core host, with links of 400 Mbit/s, three times each.

### The 2.4 s belong to a new cluster, not to a job

The guess was polling periods, heartbeat delays and commits. A job of two steps on 20,000 nodes showed otherwise:

| Job | `job_seconds` | In no phase | `submit` | `wait` |
|---|---|---|---|---|
| The cluster's first | 2.61 to 3.50 | 2.35 to 2.52 | 2.38 to 2.52 | |
| Its second | 0.24 to 0.26 | 0.17 to 0.19 | 0.14 to 0.16 | 0.15 to 0.16 |
| Two steps on 2.5 million nodes | 1.25 to 1.39 | 0.09 to 0.12 | 0.11 to 0.15 | 1.19 to 1.29 |

A leader with a new store accepts no change for 2.5 s, so that a worker with an earlier history can connect first. Every benchmark started a cluster and submitted at once. The wait protects stored jobs, and happens once in a cluster's life, so it stays; the benchmarks now let it pass. `train` never had it, and takes 0.53 to 0.63 s for that job from the command's start to its end.

### Changes

| Change | Job | Before | After |
|---|---|---|---|
| The result's forward pass also gives the last step's scheduled evaluation, which had been the same pass with the same weights | Four steps on 2.5 million nodes; nine runs | 1.85 to 1.94 s, and 159 MB for evaluations | 1.74 to 1.83 s, and 106 MB |
| A finished job compares the workers' dataset versions at once, instead of at the next periodic check | Two steps on 20,000 nodes; three means of ten runs | 0.223, 0.244, 0.239 s | 0.208, 0.214, 0.206 s |

The builds bf708d47 and b910bd68 alternated, and had equal digests. The second job has no scheduled evaluation, and the first outlasts the comparison, so each row shows one change. The main job saves one of its 17 forward passes. A binary or multilabel task still runs both passes, because its result refines the ROC-AUC and an extended job must have the history of a longer one.

### The set-up

It is unchanged, at 0.62 to 0.67 s for 156,000 nodes per worker: 40% computing, 16% sending and 43% waiting for rows. A profile of a job without steps has 23% in the kernel's clearing of new pages, and no function of the set-up above 3%. Opening the connections adds 0.17 s to a cluster's first job, and once 1.06 s, whose cause is unknown.

### Overlapping an evaluation with the next step

Not built. An evaluation took 0.14 s: 44% computing, 12% sending and 43% waiting for rows. Only that wait can be hidden.

| Option | Why not |
|---|---|
| Stop the pass after its send, run a step, and repeat the pass with the rows that have arrived | It needs no change in a model, but repeats the hidden layers, which take as long as the wait. The step's own rows would also queue behind the evaluation's on the same link |
| Keep the evaluation's activations during the step | It is the only form that gains the whole wait. Every model would have to run two passes at once, and the metrics would arrive after a checkpoint or a survivor's state may need them |
| Add the evaluation's sums to the next step's all-reduce | The exchange has already made all workers meet: only 1 to 2% of an evaluation is waiting for slower workers |

The wait is the time of the bytes, so sending fewer rows shortens both it and the sending.

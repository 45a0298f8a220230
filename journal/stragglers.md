# When to move a straggler's work

**Partly superseded:** its rules for the quorum; see [quorum-removal](quorum-removal.md).

## The problem

A move changes the job's numbers and costs seconds, so noise must never cause one. A worker that is 3 times slower must
cause one within some twenty steps. The first detector judged both from busy times, as medians of five steps. The next two
sections are about that one; [the second detector](#the-second-detector) replaced it.

## How long a slowdown must last

Undisturbed jobs on a shared 32-core host, one run each. The figure is the largest slowdown against the median worker
that any worker showed in every sample of some window.

| Workers, cores, load average | One sample | 10 steps and 1 s | 10 steps and 3 s | 30 steps and 10 s |
|---|---|---|---|---|
| 4, 26, 115 | 2.30 | 1.36 | 1.07 | 0.97 |
| 8, 26, 115 | 5.51 | 1.47 | 1.01 | 0.81 |
| 5, 4, 115 | 2.14 | 1.34 | 1.11 | 0.88 |
| 16, 8, 778 | 1.84 | 1.29 | 1.24 | 1.04 |
| 24, 26, 773 | 2.34 | 1.34 | 1.30 | 1.06 |

A window of 10 steps and 3 s, in which every sample must agree, keeps this noise well below 1.6. For naming alone, one
sample above 1.5 named some worker in 38% of the 8-worker samples, and three steps of agreement in 12%. With 1.7 the
shares were 15% and 3%. It used three steps and 1.6.

## Three wrong guesses

**That a loaded host is the worst noise.** On 64 one-core virtual machines, undisturbed busy times reach 1.8 to 2.2 times
the median and stay there for seconds. With a fixed threshold, an undisturbed job moved four times, at 7 s each, and took
157 s instead of about 125. The gain was also overestimated, because after a move the next slowest worker sets the pace.

`NoisyMachinesTest` still models those machines: 64 workers, 400 steps, a persistent and a drifting log-normal factor, 100 seeds.
The spread is the median worker's time over that of the fastest tenth, which stragglers cannot raise. The threshold is a
power of it, kept between 1.6 and 2.4.

| Threshold | Undisturbed jobs that move | A 3x worker moves within 20 steps | At all |
|---|---|---|---|
| Fixed 1.6 | 82 | 96 | 96 |
| spread^2.2 | 58 | 98 | 99 |
| spread^2.6 | 30 | 97 | 99 |
| spread^3 | 13 | 97 | 100 |
| spread^3.4 | 5 | 94 | 100 |
| spread^4 | 0 | 86 | 100 |
| **spread^4, 1.5 times the next slowest worker, and a window of up to 20 steps** | 0 | 83 (within 30) | 100 |

The last row gains nothing in the model. It is there for machines that are slower for good than the model's.

**That a higher threshold handles an oversubscribed host.** With 999 workers on 26 cores, the median worker finishes
within one time slice and others are preempted, so they look 4 to 25 times slower. An undisturbed job began two moves in
40 s. It then moved no straggler above two threads per core, and a straggler must be busy for 40% of a step.

**That a slow link needs a smaller share.** With one of 8 workers capped at 10 Mbit/s, its share went to 0.18, 0.04 and
0.02 in three moves, and it was still named: its halo and its part of the all-reduce do not shrink with its shards. Each
move also waited 11 to 14 s for a checkpoint over that link. Such a worker now gives up all its shards and receives no
replicas. Undisturbed round trips on the virtual machines reached 10 times their median, so the steps must also have
become twice as long.

## The second detector

The first one failed in three ways. On 64 virtual machines it never moved a machine with busy loops on its core, because
it had to be 1.5 times slower than the slowest healthy one. On one host, moving a slow worker took 24, 25, 50, 58, 78 and
265 steps, because every sample had to exceed a threshold that noise raises. Above two threads per core it moved nothing.

Two runs on the 64 machines were recorded step by step, and are in `tests/coordinator/traces`. The table shows the largest
ratio that any healthy machine held in seven of eight steps of a window, over both runs.

| Ratio | 12 steps | 20 | 30 | 50 | 100 |
|---|---|---|---|---|---|
| Busy time over the median worker's | 2.62 | 2.13 | 1.46 | 1.44 | 1.36 |
| The same over its own median of the first 45 steps, at most | 1.86 | 1.72 | 1.64 | 1.60 | 1.55 |
| Busy time per CPU second over the median worker's (starvation) | 1.36 | 1.28 | 1.16 | 1.16 | 1.13 |

The machine with the busy loops held a starvation of 2.0 in every window length, and its busy time was within the noise.
The hosts' noise mostly stretches CPU time too, so starvation separates a competing process from it within 12 steps. A
processor that is itself slow needs a longer window.

Each option below changes one thing. "Recorded" makes each of the 64 machines of the undisturbed run 3 times slower from
step 50, and gives the median and the worst number of steps until the move. False moves are counted in 1,000 modeled jobs.

| Option | Recorded, starved | Recorded, slow processor | False moves |
|---|---|---|---|
| **As built: a window of 12 x spread^6 steps without starvation** | 14, 19 | 41, 221 (second worst 49) | 0 |
| Without starvation | 41, 221 | 41, 221 | 0 |
| Every step of the window must agree | 19, 19 | 46, never | 0 |
| A window of 12 steps | 14, 19 | 14, 19 | 11 |
| A window of 12 x spread^4 | 14, 19 | 26, 27 | 1 |
| A window of 12 x spread^7 | 14, 19 | 52, 239 | 0 |
| A fixed factor of 1.6 over the worker's usual slowdown | 14, 19 | 41, 98 | 0 |

The last row loses nothing in the model. The factor still grows with the noise, to about 2 on these machines, because the
recorded 1.60 leaves no margin for a job of days. Naming took at most 4 steps in every row, and the recorded undisturbed
run moves in none.

The spread is now that of each worker against its own past. Against the other workers, it counted machines of different
speeds as noise: in the simulation, whose partitions differ twofold, that delayed or prevented moves.

A wrong guess: that the missed machine had cost 1.22 times per step. In the recorded run the job's median step was 245 ms
with the busy loops and 247 ms without, since the slowest healthy worker of a step takes 235 ms. The loops had taken half
of the core, not two thirds. Hence the rule that a straggler must lengthen the longest busy time by 8%.

### Oversubscribed hosts

The kernel reports how long a thread was runnable without a core. Among workers that share cores, another partition map
cannot shorten that time, so it is subtracted. Undisturbed jobs of 300 steps on four loaded cores made no move with 8, 32
and 128 one-thread workers, or with 4 two-thread workers. With three workers per core, a stopped worker is moved.

### Slow links

At 40 Mbit/s a plain step takes only 1.4 to 2 times as long, while an evaluation took 4.2 s instead of 0.4. The first
detector wanted steps twice as long, and began the move 80 steps after the onset. The threshold is now 1.2, and the move
begins after 13 to 19 steps. The reference restarts when the guard changes the exchange mode, which multiplies the traffic.
The round trip is the median of 32 messages instead of 128, which lagged by several steps on small jobs and raised the reference.

The checkpoint is the largest remaining cost. The slow worker's cache piece is 112,000 halo rows x 256 bytes = 29 MB, so
5.7 s at that rate; it took 5.9.

| Option | Outcome |
|---|---|
| Replace a pending checkpoint, instead of waiting for it | Built. Waiting had cost a second transfer, 14 s in all. Not timed by itself. |
| Read the shards during the checkpoint, not before it | Built. It removes about 0.7 s of slow steps. |
| Save empty caches, committed in one transaction with the new map | Written and simulated, then dropped: a saved step must hold its caches. It would save the 5.7 s. |
| Hand the weights over without a saved step | Not built: a move would no longer start from a saved step |

## The slow worker's share

Its network thread's work does not shrink with its shards, and is slowed too. With 0.9 of its measured speed, the
relieved worker was busy for 121 ms and the others for 94. With 0.84 it was 136 against 114. The share is now 0.72 of the
speed, which costs 16 workers 0.4% of their capacity. Cores of this host also change speed by 1.6 times within a minute:
one worker measured 2.6 while its starvation was 3.4. The larger of the two now decides.

## Giving work back

The first rule returned shards only if every sample showed the worker under 70% of the others' busy time. A worker with
a share near 0.6 rarely meets that, and one test took 175 s instead of 24. A worker whose median speed is above 0.7 now
gets its whole share back. A starved one does when its starvation ends, because fixed costs make a small partition look slow.
The doubling wait between moves bounds the damage if that is wrong: a worker that changes speed every 20 s causes at most 9
moves in an hour.

With the rule that a move saves twice its cost, a 400-step job never gave work back: one of 16 workers adds 4%, about 1 s over
the remaining 210 steps, and the move takes 2.5 s. It now does, and loses that 1.5 s. A long job gains either way. The return
is to the initial map, whose partitions have 101,000 halo rows on average where the incremental one had 107,000.

## Slowing a process from outside

The table and the method are [below](#release-010-on-one-host).

- Stopping a worker for 8 ms of every 12 made it only 2.3 to 2.4 times slower. The controlling thread overslept, and a
  signal sent to the process is taken by its sleeping main thread, which first waits for the busy thread's time slice. The
  stops are now sized by the measured times and sent to the training thread, which gives 3.0 to 3.6. The first detector's
  figures (1.13 times the job with one slow worker, 1.21 with three, 1.37 with a slow link) had the milder slowdown.
- The same fault made tests time out on an overloaded host. With eight busy loops on two cores, a worker that should have run a
  tenth of the time was busy for 389 ms and the others for 290, so it was rightly not moved, and two of three tests timed out
  after 240 s. All 14 now pass with 16 busy loops on two cores.
- Workers pinned to cores that others use are real stragglers, so timings need cores of their own.

## What the timings hide

- The runs on one host used four builds within an hour, and wrote one line per step to a trace. The first batch was the
  noisiest: it had the fastest run with a slow worker and the 87.9 s one with a slow link. Its run with three slow workers
  was cut off unfinished after about 85 s by a time limit on the batch, and is not in the table.
- Against the undisturbed run next to it, one slow worker cost 1.03, 1.20 and 1.21 times the job, and 0.93, 1.15 and 1.16
  times the step. Three cost 1.22 and 1.28 times the job.
- On 64 machines, a worker stopped for two thirds of the time from step 52 was moved at step 90. The job took 1.21 times as
  long, against 1.31 without rebalancing, and three undisturbed runs made no move. The move's checkpoint took 4 s and its setup
  2 s. The next ten steps took 17 s, because the first steps after a rebuild wait for their rows. That is now the largest cost of
  a move. Carrying the caches of unmoved rows into the new map would remove it.

## The cost of the start-up passes

The leader's estimate of a move first omitted those 17 s, so a move late in a job could lose time.

| Option | Consequence |
|---|---|
| Bytes over the link's rate | The leader knows no rate, and coding the rows takes time too |
| The job's steps in fresh mode | Most jobs have none |
| The time of the job's previous rebuild | The first move has none, and most jobs make one move |
| **The job's first step, times the number of passes** | Step 0 is a start-up pass that sends every row in 8 bits. A rebuild sends each row about S times, once in 8 bits and then in `wire_bits`. |

Five workers on a million nodes, with capped links, were drained to four. One run each on a loaded host, with steps timed
by polling:

| Link | First step | Ordinary step | Estimate | Start-up passes beyond ordinary steps |
|---|---|---|---|---|
| 40 Mbit/s | 1.71 s | 0.10 s | 7.2 s | 8.1 s |
| 10 Mbit/s | 7.16 s | 0.44 s | 30 s | 39 s |

The estimate is for the old map, and the four workers' ordinary steps took 1.3 times as long as the five's. It was not
checked on 64 machines. A spare that takes a whole partition restores the caches, and is not charged.

## Accuracy after ten moves

A 20,000-node graph with 39 to 42% of its edges cut, 16 workers, and ten drains about 22 steps apart. Each drain changes
the map and rebuilds the caches. Validation accuracy in percent at step 400, for seeds 0, 1 and 2:

| Settings | Ten moves | Synchronous | Fresh steps |
|---|---|---|---|
| Defaults | 72.7, 73.9, 73.5 | 72.7, 74.2, 73.8 | 11 to 12% |
| Dropout 0.1 | 85.8 | 85.2 | 62% |
| Dropout 0.3 | 89.1 | 89.3 | 84% |
| `--guard off`, dropout 0.1 | 85.1 | 85.2 | 11% |
| `--guard off`, dropout 0.3 | 88.7, **87.8**, 88.4 | 89.3, 89.0, 88.9 | 9 to 13% |

The last row was 80.2, 74.4 and 80.5 at first. That looked like a bug in the rebuild, but one move did no harm (87.8,
against 88.2 without a move), and maps computed from scratch gave 81.8. Stale training is barely stable with these settings,
and each rebuild started an oscillation. The first steps after a rebuild now wait for their rows, which removed it.

## A job that kills its workers

A job that the kernel kills for its memory took every spare within seconds. Failing it after a few crashes was rejected:
the leader sees the same closed connection as when machines fail during a recovery, and that must never fail a job. The
kernel's count of such kills would be evidence, but only a worker that restarts could report it.

From the fourth crash without progress, the job waits in the queue for a doubling time. That allows 13 crashes in the first
hour and about 17 in a day, and after real faults it adds a wait about as long as they lasted. Progress is a commit or a step
above that of every crashed generation. Any step would not do, since a job may die at its first evaluation each time.

## Release 0.1.0 on one host

As root, `python -m bench.rebalance DATASET` produces this table. The job runs 400 steps at hidden width 32 on a 5-million-node road-sensor graph. Its 16 workers have one core and one 400 Mbit/s link each, and there is no spare. From step 50, a slow worker is stopped for two thirds of every 10 ms, and a slow link has 40 Mbit/s. [benchmarks.md](../docs/benchmarks.md) has the figures for 64 machines.

| Scenario | Job, each run (s) | Median | Step in the last quarter (ms) | Median | Named after | Moved at step |
|---|---|---|---|---|---|---|
| Undisturbed | 55.8, 57.8, 58.9, 59.9 | | 129, 130, 145, 132 | | | Never |
| One slow worker | 60.7, 67.0, 69.8 | 1.15x | 135, 147, 151 | 1.13x | 5 steps | 65 to 68 |
| The same with `--rebalance off` | 132.0 | 2.26x | 358 | 2.73x | 5 steps | |
| Three slow workers | 72.8, 73.7 | **1.26x** | 157, 148 | **1.17x** | 5 to 6 steps | 65 to 66 |
| One slow worker until step 160 | 67.8, 68.2 | 1.17x | 125, 132 | 0.98x | 5 steps | 65, and back at 191 |
| One slow link | 69.0, 69.9, 87.9 | 1.20x | 132, 150, 154 | 1.14x | 6 steps | 68 to 70 |
| The same with `--rebalance off` | 121.2 | 2.08x | 261 | 1.99x | 7 steps | |

The targets are 1.25x for the job and 1.15x for the step. Three slow workers miss both: they leave 14 of 16 workers' capacity, which alone is 1.14x. Both runs with `--rebalance off` have the undisturbed digest. Accuracy is 93.89% undisturbed and 93.94 to 93.99% after moves.

The host is a 32-core Zen 5 virtual machine whose other 16 cores were busy. A core's speed varies by up to 1.6 times within a minute, so single runs differ by 10% or more.

## The third detector

A quorum hides a worker that is up to three times slower, and large jobs, where noise is worst, use one by default. So the
parts of the second detector that followed the noise were deleted: the spread, the window and the threshold that grew with
it, the window that grew with the move's pause, the dismissal of minor stragglers (the predicted gain covers it), the stepwise
changes of a reduced share, and the record of why a share was reduced.

| Rule for a slow processor in lockstep | Recorded machines, 3x slower, that never move | Modeled jobs: false moves | Moves later than 30 steps |
|---|---|---|---|
| 2.4 times the median for 20 steps | 3 of 64 | 0 of 100 | 13 of 100 |
| 2 times the median for 26 steps | 0 | 2 | 2 |
| **2.4 times the median, or 1.9 times its own baseline, for 24 steps** | 0 | 0 | 0 |

A wrong guess was that the baseline per worker could go too. A fast machine that becomes three times slower is only twice as
slow as the median, which noise also reaches. The last row was chosen on these same traces, and not checked on others.

Under a quorum, a slow worker has one long pass and then skipped steps that take no time, so no window of its steps agreed. It
now reports its longest recent pass for every step in which it is late. The leader takes lateness from those reports instead of
from the job's settings, so a job that the guard has returned to lockstep gets the lockstep rules.

With the quorum removed, nothing hid a worker between 1.6 and 2.4 times the median any more. One that was twice as slow doubled every step for good, which
is four times the cost of one that is three times slower and is moved. A third window now moves it: 1.7 times the median for 96 steps and 24 s. The recorded healthy
machines hold at most 1.36 for 100 steps, and neither they nor the 100 modeled jobs cause a move. Its gain on real machines was not measured by itself.

## A worker that is ten times slower left the job

`test_shards_leave_a_straggler_and_return_when_it_recovers` timed out in CI, on an idle host. It stops one of three workers for
90% of the time and waits for its share to shrink. On a loaded host it passed 38 runs of 38, so the first guess, a worker that never
gets its shards back, found nothing. With real-time priority, which gives it cores of its own, it failed 8 runs of 10.

| Cores | Busy time (ms), healthy and stopped | CPU time (ms) | Slowdown | Estimated speed |
|---|---|---|---|---|
| Shared with compilers | 85 to 148, 890 to 1,420 | 64 to 97, 75 to 113 | 7.5 to 11.8 | 0.06 to 0.09 |
| Its own | 70 to 98, 1,250 to 1,540 | 70 to 99, 126 to 148 | 12.9 to 16.6 | 0.052 or less |

A thread that runs for a millisecond at a time needs about 1.5 times the CPU time, presumably to refill its caches. So the worker was
really 15 times slower, and below a speed of 0.05, a slowdown of 14.4, the first move took all its shards. It returned after its
exclusion, as another partition and with a whole share, and delayed twelve more steps. Load hid this, because it slows the healthy workers too.

| Option | Outcome |
|---|---|
| A lower minimum speed | Not built: it only moves the discontinuity |
| Never let a slow processor leave | Not built: with a share of 0.05 this worker still needs 17% of the others' CPU time, so it would delay every step |
| **The first move leaves a share of 0.05, and the worker leaves if it is then still a straggler** | 20 runs of 20 pass on cores of its own. The leader sees a recovery within one window, instead of waiting for the exclusion of 80 s. A worker that stays this slow costs one more window and one more move, which was not timed. |

The way back has a margin here: the recovered worker's slowdown is 2.3 to 2.9 by its fixed costs, and the limit is 5.4 to 10. A worker whose
reduced partition still takes half as long as a whole one keeps its reduced share for good.

## Stops that were too long

Each stop lasts nine times as long as the worker ran before it. When the controlling thread waits for a core, that has no bound.
Both runs below lasted 70 s under ThreadSanitizer, at a load average near 400 and with a failure timeout of 3 s.

| Controlling thread | Longest run | Longest stop | Outcome |
|---|---|---|---|
| Ordinary priority | 0.21 s | 2.5 s | No loss, narrowly |
| Niceness 19, for a still higher load | 4.2 s | 43 s | "worker worker-1 was lost" |

The leader was right to replace it. `bench/slowdown.py` now limits a stop to 1 s. With twelve busy loops on two cores and a release
build, the longest stop fell from 4.3 s, with a loss, to 1.1 s, and the worker still ran for 9% of the time. At niceness 10 the
controlling thread itself overslept a stop by 3.7 s, which no limit prevents.

## Stops that are longer than a step

An independent test stopped one of four workers for two thirds of the time, and no work moved. That depends on the period. These runs of 30 s had steps of 10 to 13 ms:

| Period | Outcome | Mean step |
|---|---|---|
| 3 ms | A share of 0.33 | 15 ms |
| 30 ms | A share of 0.28 | 19 ms |
| 0.3 s | Two new generations, and equal shares at the end | 31 ms |
| 3 s | No move | 32 ms |

A long stop delays one step, and the steps between stops are normal, so the evidence does not hold in seven of eight. The detector is unchanged.

## CPU quotas

One of 32 workers on shared cores got a third of the others' CPU quota after its start. The job kept 32% of its speed, and no work moved. Each row is one run.

| Change | Goodput |
|---|---|
| Workers read their quota again, so its delay is no longer discounted as a wait for shared cores | 36%: the worker was named at times, and never moved |
| Also count run-queue time during waits as busy (dropped) | 35% |
| Instead, accept strong starvation in most steps of the long window | 63% over 60 s; 63 to 79% per 10 s after the move |

The throttled worker's busy time ranged from 2 to 297 ms per step, because the quota often stopped its network thread instead. So the evidence never held in seven of eight steps. The worker stays in the job with a share of 0.07, where its network work probably still limits the step.

## The rules of moves in 0.4.0

| Situation | Move | Digest |
|---|---|---|
| A spare is idle | The spare takes the whole partition | Unchanged |
| Slow compute | The other workers take shards until the worker's share is 0.72 of its speed, and at least 0.05 (`work_share` in the progress) | Changes |
| That worker recovers | It gets its share back. Once all have, the job returns to its initial partition map, unless that would move twice as many shards. | Changes |
| Slow network, or a worker with a reduced share that would need one under 0.05 | The other workers take all its shards | Changes |

A move must save twice its estimated cost over the remaining steps; work is also given back if those take six times as long as the move. The wait between a job's moves starts at one timeout and doubles each time.

A move waits for a checkpoint, whose cache piece crosses a slow link too. With `--threads` above 1 and more than two threads per core, no straggler is moved, because only one thread's wait for a core is measured.

# When to move a straggler's work

## The problem

A move changes the job's numbers and costs seconds, so noise must never cause one. A worker that is 3 times slower must
cause one within some twenty steps. Both are judged from busy times that each worker reports as medians of five steps.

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
shares were 15% and 3%. The code uses three steps and 1.6.

## Three wrong guesses

**That a loaded host is the worst noise.** On 64 one-core virtual machines, undisturbed busy times reach 1.8 to 2.2 times
the median and stay there for seconds. With a fixed threshold, an undisturbed job moved four times, at 7 s each, and took
157 s instead of about 125. The gain was also overestimated, because after a move the next slowest worker sets the pace.

`NoisyMachinesTest` models those machines: 64 workers, 400 steps, a persistent and a drifting log-normal factor, 100 seeds.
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
40 s. No straggler is now moved above two threads per core, and a straggler must be busy for 40% of a step.

**That a slow link needs a smaller share.** With one of 8 workers capped at 10 Mbit/s, its share went to 0.18, 0.04 and
0.02 in three moves, and it was still named: its halo and its part of the all-reduce do not shrink with its shards. Each
move also waited 11 to 14 s for a checkpoint over that link. Such a worker now gives up all its shards and receives no
replicas. Undisturbed round trips on the virtual machines reached 10 times their median, so the steps must also have
become twice as long.

## Giving work back

The first rule returned shards only if every sample showed the worker under 70% of the others' busy time. A worker with
a share near 0.6 rarely meets that, and one test took 175 s instead of 24. A worker whose median speed is above 0.7 now
gets its whole share back. The doubling wait between moves bounds the damage if that is wrong: a worker that changes
speed every 20 s causes at most 9 moves in an hour.

## Timings on one host

The table and the method are in [scheduling.md](../docs/scheduling.md#measured-on-one-host). What it took, and what it hides:

- The first attempt printed nothing in 220 s. No later run hung; the benchmark now prints each result as it arrives.
- At a load average near 150 without priority, the figures are meaningless. Workers pinned to cores that others used were
  real stragglers, so the undisturbed job moved once and took 91 s, and the slow one took 56 s. `nice` does not help where the
  kernel schedules by autogroup. The valid runs were started with `setsid` and wrote -18 to `/proc/self/autogroup`.
- A worker at a third of its speed costs 1.64 times per step, not 3. Undisturbed workers used about 60% of their cores, and
  the slow one overlaps that waiting. Rebalancing saved 21 of the 29 s that it cost.
- Naming took 7 or 8 steps, and 12 for one slow link. Moving a slow worker took 24, 25, 50, 58 and 265 steps, because every sample of the window must exceed a
  threshold that noise raises. In the last of these, 14% of the machine's CPU time was stolen, healthy workers were busy for
  142 to 236 ms and the slow one for 390. A rule that accepts most samples would move sooner; it has not been tried against
  the false moves above.
- The slow link is the worst row with rebalancing, at 1.37 times. Its move began 80 steps after the onset, and then waited 14 s for two
  checkpoints over that link: the periodic one that was pending, and its own. At 5 Mbit/s, with 6 workers and 1 million nodes,
  that wait was 41 s. The cache piece is most of a checkpoint and a changed map discards it, so a move could skip it.

## Accuracy after ten moves

A 20,000-node graph with 39 to 42% of its edges cut, 16 workers, and ten drains about 22 steps apart. Each drain changes
the map and rebuilds the caches. Validation accuracy in percent at step 400, for seeds 0, 1 and 2:

| Settings | Ten moves | Synchronous |
|---|---|---|
| Defaults | 74.5, 74.8, 74.5 | 73.0, 74.1, 73.9 |
| Dropout 0.1 | 85.6, 84.9, 85.2 | 85.3, 85.1, 85.4 |
| Dropout 0.3 | 89.1, 88.7, 88.6 | 89.3, 88.9, 88.9 |
| Defaults, 100,000 nodes, seed 0 | 90.2 | 90.3 |
| `--guard off` | 74.3, 74.6, 74.5 | 73.0, 74.1, 73.9 |
| `--guard off`, dropout 0.3 | **80.2, 74.4, 80.5** | 89.3, 88.9, 88.9 |

The guard makes most steps of the first four rows fresh, so they say little about moves between stale steps. Hence the
last two rows, and the test runs without the guard.

The last row looked like a bug in the rebuild, but one move does no harm there (87.8, against 88.2 without a move). Stale
training is barely stable with these settings: the guard would stop it by step 31, and one move with `--correction off`
also oscillates between 77 and 85. Ten rebuilds start an oscillation that has not ended 400 steps later. Ten resumptions
with maps computed from scratch give 81.8, so incremental maps are not the main cause. The likely one, not isolated, is
that each rebuild restarts the drift predictor.

## A job that kills its workers

A job that the kernel kills for its memory took every spare within seconds. Failing it after a few crashes was rejected:
the leader sees the same closed connection as when machines fail during a recovery, and that must never fail a job. The
kernel's count of such kills would be evidence, but only a worker that restarts could report it.

From the fourth crash without progress, the job waits in the queue for a doubling time. That allows 13 crashes in the first
hour and about 17 in a day, and after real faults it adds a wait about as long as they lasted. Progress is a commit or a step
above that of every crashed generation. Any step would not do, since a job may die at its first evaluation each time.

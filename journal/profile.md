# The profile of a job

**Decision:** workers send each round's durations with their heartbeats, and the leader joins them on one timeline. [The reference](../docs/reference/profile.md) describes the result.

## Problem

[The table of where the time goes](time-breakdown.md) took a patched build, all workers' logs and a script, and worked for one generation only. The product's own figures were medians of five steps. A worker that was stopped for 1.5 s of every 2 s made steps four times slower, yet the dashboard showed normal times and said "No straggler detected".

## Where the rounds are joined

The times at which half, 90% and all workers had finished are quantiles over the workers in each round, so no worker's own totals give them.

| Option | Outcome |
|---|---|
| Each worker's totals alone | Not built. If the slow machine changes, all totals are equal and the tail is invisible |
| Durations or a histogram in the step's all-reduce | Not built. It needs no leader, but 1,000 durations are as large as the main model's gradient, and clock values would enter the numerical core |
| A sample of the rounds | Not built. With steps of 1 ms, the stalled worker above has three quarters of the time in 0.2% of the rounds |
| **Every round, in the heartbeats** | 30 bytes per round and worker, off the step path |

The leader adds the rounds to totals in the job's record, which reach the store with each commit. The record has the index of the next round, and workers repeat their latest rounds on each new connection. So a new leader continues exactly, unless more rounds have passed than a worker keeps. It then counts the missing ones like the measured ones, and says so.

## One timeline without synchronized clocks

The script timed each round from each worker's own start. That fails for a worker that is stopped inside an all-reduce: it has a long all-reduce, and the others have a long next round. Taking each round's maximum counts the stop twice. Taking the all-reduce's minimum, as the script did, loses it, and the stopped worker even appears first in the next pass.

So each worker has an offset: how much later than the end of the previous round it began this one. Offsets would collect the drift of the clocks, 4 s a day at 50 ppm. After every 16 all-reduces, each loses its value closest to zero. A property test compares the result with a global clock, for up to 1,000 workers with stops and a drift of 100 ppm.

That test found a wrong guess: that the shortest all-reduce is always the last entrant's. After two stops in a row, the last entrant is also the last to leave, and up to a fifth of the job moved from the passes to the all-reduces. An all-reduce now ends at the latest when all workers would have left it without their hosts' time.

## Who is responsible

In an exact pass all workers wait for the slowest one's rows, so the last to finish is arbitrary. A round is charged to the worker that was busy longest, unless another finished later by twice that excess, which is what a slow link does.

The kernel reports no time for a stopped process. While the training thread computes, a stop is the wall time that its CPU time and run-queue delay leave. During a wait, it shows as a late wake-up of the control thread. A thread of its own with a period of 20 ms would be more precise, but would add 50,000 wake-ups a second to a host with 1,000 workers.

## Agreement with the phase log

The patch of c63e108f was applied to 58a35a29, and both measured the same three jobs. Those were the main job's model on 2.5 million nodes (generator seed 4711), with 40 exact and 60 cached steps, on 16 pinned workers of a 32-core AMD EPYC host with links of 400 Mbit/s. Seconds of the first job, as log / profile:

| Phase | Half | 90% | Last | Computing | Sending | Waiting for workers | Largest difference of a time in the three jobs |
|---|---|---|---|---|---|---|---|
| Loading | 0.045 / 0.037 | 0.047 / 0.039 | 0.051 / 0.042 | | | 12 / 13% | 24%, or 12 ms |
| Set-up and restore | 0.70 / 0.67 | 0.72 / 0.69 | 0.72 / 0.70 | 40 / 41% | 11 / 16% | 1 / 2% | 5% |
| Exact passes | 6.33 / 6.34 | 6.68 / 6.70 | 7.11 / 7.12 | 78 / 78% | 5 / 5% | 8 / 9% | 0.3% |
| Cached passes | 6.37 / 6.37 | 7.62 / 7.63 | 8.03 / 8.04 | 77 / 76% | 3 / 3% | 19 / 19% | 0.2% |
| All-reduces | | | 0.220 / 0.218 | | | | 1% |
| Evaluations and results | 1.04 / 1.02 | 1.05 / 1.03 | 1.06 / 1.03 | | | | 3% |

- The log's loading begins earlier, before the worker syncs the generation's number to its disk. That is in no phase now.
- The log counted the last step's evaluation as results, and the profile as an evaluation. That difference [found a redundant pass](time-outside-steps.md#the-second-round).
- The log took sending from the whole machine's counters, so it included a tunnel's process. The profile has only the worker's threads, since another process on the core may be anybody's.

## Cost

CPU time from loops of 50,000 calls on one core, three times each, in a process with 13 threads:

| Operation | Microseconds |
|---|---|
| A worker's round, with its serialization | 3.9 to 4.1 |
| Reading the thread's times, which a step does twice besides | 3.4 to 3.6 |
| The same in 0.4.1, which opened a file each time | 7.5 to 7.9 |
| The leader's parsing and joining, per round and worker, with 4, 64 or 1,000 workers | 0.18 to 0.25 |

A step has two rounds, so its timing costs 15 microseconds, as it did before. That is below 1% of any step over 1.5 ms. The loops omit the two reads of the mesh's counters.

Whole jobs on the host above show no difference beyond their noise. 50 synchronous steps on 2.5 million nodes took 9.57, 10.53 and 9.66 s before and 9.57, 9.72 and 9.14 s after. With 20,000 nodes and four workers, the median step took 5.5, 4.4 and 4.3 ms before and 4.9, 3.6 and 4.2 ms after.

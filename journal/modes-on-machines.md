# Fresh and stale steps on separate machines

**Superseded** by [default-modes](default-modes.md).

## Question

After the exact savings, stale rows gain only 1.07x over `--staleness 0` on one host. That host has no latency, no cost
per packet and no difference between its cores. Two decisions depend on what separate machines show:

1. Do coded stale rows still gain enough to be the normal mode, or should the mode be chosen by cost?
2. Which part of the main job is now the largest: the fresh steps, the stale steps, or the time outside steps?

A step lasts as long as its slowest machine, so fewer than the job's 64 machines would not answer them.

## Setting

Commit 0b164fc, before any work on the kernels or the network. 64 one-core virtual machines (Zen 4) at 400 Mbit/s, 20
million nodes, generator seed 3391, warm dataset caches. Each row is one run, and accuracies are the jobs' own. Two
sampled machines lost 6 and 17% of their time to their hosts. The fleet was slower than [the earlier
one](real-machines.md), so release 0.3.0 ran on it too.

| Build | Mode | Steps | Median step | Boundary MB per step |
|---|---|---|---|---|
| 0.3.0 | Fresh | 8 | 2,625 ms | 2,326 |
| 0.3.0 | Stale, 32 bits | 16 | 741 ms | 441 |
| 0b164fc | Fresh | 100 | 760 ms | 176 |
| 0b164fc | Stale, 32 bits | 60 | 554 ms | 141 |
| 0b164fc | Stale, 8 bits | 100 | 514 ms | 36 |
| 0b164fc | Stale, 4 bits | 60 | 482 ms | 19 |

The stale jobs had `--guard off`. A whole job with the guard and 8 bits took 274 s and sent 49.5 GB. Its steps took
251 s, evaluations 10.2 s, set-up 7.9 s with one move, and the results 3.0 s.

## Answers

**Stale rows stay the normal mode.** They gain 1.48x with 8 bits. They gain 1.37x even with 32 bits and nearly a fresh
step's bytes, so most of the gain is the waits that they remove. Choosing the mode by bytes would have been wrong, and
choosing it by measured time would make the weights depend on the machines.

**8 bits.** 4 bits were 6% faster, which is within the differences between runs of one build. That does not justify a
dithered codec and another pass over the accuracy matrix.

**Arithmetic and the slowest machine dominate.** In fresh steps, the median worker was busy for 335 ms, the fastest for
228 and the slowest for 628. The samples of one worker's process had 47% in dense products and 26 to 33% in sparse ones.
Its network thread used 2.5% of the core, and the tunnel 6%. The guess had been 20% for the network thread, as on one host.

## Time outside steps

| Option | Estimate for this job | Outcome |
|---|---|---|
| Evaluate only the 60% of nodes that are in a split, with partial sums | 264 instead of 440 MB each; about 1.5 s | Not built: it needs another copy of the edges |
| 16-bit rows in evaluations | About 2 s | Rejected: the metrics would no longer be those of the weights |
| No first-layer halo rows, whose inputs double the set-up's bytes to 1.86 GB | 1 s | Rejected: they save more than that in every fresh step |

Whether the slow machines stay the same during a job was not recorded. If they do, a partition map by measured speed
could gain more than all three.

## Second question

With the tuned kernels, int16 and the shorter start, how far is the main job from five times 0.3.0, and does its start
end early at 20 million nodes? Do the same machines stay slow during a job, so that a partition map by measured speed
would gain? One host has neither the graph's memory nor unequal machines.

Commit 0f1a1720 ran on 64 one-core Zen 5 machines with generator seed 4483. It took 107.8 and 114.3 s, with equal digests,
and 0.3.0 took 434.1 s between them. That is **4.0 and 3.8 times**. The start ended at step 64. Of the 107.8 s, stale
steps took about 64, fresh steps 26, evaluations 6.3, loading and set-up 4.1 and the results 1.6.

### Where a step's time goes

A test build recorded every worker's times in two jobs of 100 steps, the second with 4 bits. Cells are ms, for both jobs.

| | Fresh step | Stale step |
|---|---|---|
| Median step | 387, 437 | 207, 193 |
| The training thread's CPU time, mean of the workers | 114, 116 | 87, 86 |
| The same for the worker that reaches the all-reduce last, median | 139, 170 | 127, 128 |
| That worker's pass, median | 377, 429 | 194, 176 |
| Its waits for rows, mean | 109, 116 | 2, 0 |
| Its all-reduce | 8 | 8 |
| Mean pass of each step's fastest, median, third slowest and slowest worker | | 60, 100, 156, 229; 62, 95, 146, 226 |

**The slowest machine of each step is the limit.** A stale step waits for no row, and the all-reduce is 4% of it. Equal
partitions (`load_imbalance` 1.007) take 59 to 134 ms of CPU time on these machines, and single machines are four times
slower for seconds, or lose 200 ms to their host. The mean worker is idle for about half of the job. The kernels alone
take 58 ms on the development host, a third of it in products at their roofline, and their profile is otherwise flat.

A **wrong guess** was that the slowest worker's all-reduce message queues behind its rows. They leave much earlier.

| Option | Gain in a stale step | Outcome |
|---|---|---|
| Keep the idle processor spinning, against wake-up latency | -79%, measured | Rejected |
| 4-bit rows | 7% in the median and 1% in the mean, measured once | Within the noise; it would need its own accuracy matrix |
| Shares by the CPU time of the fresh steps | 8 and 22%, simulated on the two traces; 6% on the busy times of a whole job | Not built. The move costs 4 to 5 s, and two runs of one job would no longer have the same weights |
| Shares by each machine's true mean, as an upper bound | 23 and 26%, simulated | |
| Apply each gradient one step late, so that a delay is absorbed | 20 and 17%, simulated | Not built: it changes the optimizer |
| Equal machines | 53 and 54%, simulated | What the quorum of 0.2.0 approximated, at a cost in accuracy |

The two traces were noisier than the timed jobs, so the simulated gains are probably too high.

### Faults

| Fault, one run each | `job_seconds` | Course |
|---|---|---|
| Two busy loops on one worker's core from the start | 134.2 | Its work moved at step 15. Another machine became five times slower by itself, and its work moved at step 143 |
| One machine cut off at step 173, without a spare | 152.6 | The job continued on 63 workers after 9.5 s and repeated no step. The fleet was slower by then: a stale step took 270 ms before the fault |

## Third question

What do the released defaults take, alternating with 0.3.0 three times on a new graph, and what do a lost machine and a
slow one cost on the same cluster?

Commit 422d2f02 ran on 64 Zen 4 machines with generator seed 9257. An independent forward pass gave each accuracy. [Benchmarks](../docs/benchmarks.md#faults) has the faults.

| Job | `job_seconds` | Validation accuracy | Fresh steps | Evaluations | Bytes sent | Moves from slow machines |
|---|---|---|---|---|---|---|
| Defaults | 232, 237, 238 | 94.89, 95.03, 95.05% | 65 | **10 to 12 s** | 38 to 42 GB | 2, 2, 0 |
| Defaults of 0.3.0 | 689, 716, 626 | 95.13, 95.17, 95.14% | 129 to 135 | 22 to 24 s | 472 to 506 GB | 6, 6, 4 |
| `--staleness 0`, one run | 318 | 95.26% | 400 | 11 s | 83 GB | 1 |

A fresh step took 0.7 to 1.0 s and a stale one 400 to 480 ms. The gain over synchronous training was 1.34 times.

That cluster had Zen 4 machines, and gave only 2.9 times. In its third run, one machine was busy for 370 ms in every stale
step against a mean of 186, and no work moved, because [the detector](stragglers.md#the-third-detector) needs 2.4 times the
median. That threshold dates from the quorum, which hid such a machine. On the busy times of the first run, relieving every
worker above 1.5 times the median over 50 steps would have shortened the slowest pass by 13%, and shares for all workers by
22%. [Both were then built](#shares-by-speed).

## Fourth question

Do shares by measured speed shorten the main job as the simulations predict, once the move and the larger cut are paid for?
And what does the final code take beside 0.3.0? One host has no machines of unequal speed.

### Shares by speed

Commit 652719f6 gives every worker that is slower than the median a share by its mean slowdown over the first 24 steps, to the power 0.8, and
never moves again. The next commit reverts it. It alternated with the defaults on 64 Zen 3 machines, generator seed 71143. Accuracies are the jobs' own,
94.87 to 95.00%.

| Rule | `job_seconds` | Median step, ms | Moves |
|---|---|---|---|
| Defaults, which relieve single stragglers | 184, 178, 167 | 340, 362, 323 | 1, 1, 2 |
| Shares by speed | 198, 183, 141 | 323, 331, 279 | 1 each |

The median step is 5 to 14% shorter, not the simulated 22%, and the whole job gains nothing that these runs can show. The 141 s had a quieter
cluster: its steps before the move took 558 ms, against 1,055 and 1,301. The simulations were wrong because they assumed that the slow machines stay
the same. In four consecutive jobs, three different machines were the slowest in the second half, at 1.6 to 1.9 times the median, also after the
shares had been set. **Not adopted:** every job on unequal machines would move, and no two would have the same weights.

What was built is [a third window](stragglers.md#the-third-detector) for one machine that stays slow. It matters to a job of days, and changes little in 400 steps.

### The final series

[Benchmarks](../docs/benchmarks.md#the-main-job) has it: 2.6 times, on Zen 3 machines of which two were up to four times slower than the rest. The ratio follows the
processor: 0.3.0 spends about 2.3 s of each fresh step on its links with any of them, while this release is bound by arithmetic.

The run of 280 s showed a fault of the rule that gives work back. One machine's share had fallen to 0.09. It was then busy for 56 to 152 ms against a median of about 200, which the
rule takes for the fixed costs of a small partition, so it got its whole share back at step 162. It was still about 2.3 times slower, and steps took 520 to 600 ms instead of 375 to the end.
The third window did not move it again; whether its evidence or its predicted gain fell short was not recorded. Returning a share in steps, each at most doubling it, would bound that
cost. It is not built.

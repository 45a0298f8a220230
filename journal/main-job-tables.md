# The main job's time, from release 0.4.1 on

The [main job](../docs/benchmarks.md#the-main-job) runs at full size before each choice of what to speed up. [An earlier entry](time-breakdown.md) explains the columns, and counts the operations and bytes of the limit.

## Release 0.4.1

**The job takes 229 and 244 s, which is 7.4 and 7.9 times its limit of 31 s. The median machine computes for 69 s of that, and mostly waits for the slowest.**

Commit 6c0bb148 with the phase log of c63e108f ran on generator seed 31337 and 64 one-core virtual machines (Zen 4), each capped at 400 Mbit/s, with warm dataset caches. The hosts are shared, and the network is a user-space tunnel on each worker's core. Each job moved work once. An independent forward pass gave 94.36% for both, and 94.49% for `--staleness 0`, which took 314 s. The table is of the faster job, in seconds.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 2 | 0 | 0.4 | 0.6 | 1.0 | 0.4 | 50%, with sending | | 0.5% | 16% | 28% | 7% |
| Set-up | 2 | 0.6 | 8.1 | 8.2 | 8.3 | 0.1 | 14% | 15% | 0% | 62% | 2% | 6% |
| Fresh passes | 129 | 11.6 | 73.1 | 79.6 | 95.5 | 15.9 | 33% | 15% | 0% | 38% | 8% | 7% |
| Stale passes | 271 | 16.1 | 49.3 | 71.4 | 105.8 | 34.4 | 57% | 8% | 0% | 3% | 28% | 4% |
| All-reduces, from the last entry | 400 | 0 | | | 4.2 | | | | | | | |
| Evaluations | 15 | 2.7, with the results | 10.1 | 10.2 | 10.3 | 0.1 | 16% | 21% | 0% | 54% | 1% | 8% |
| Results | 1 | | 3.1 | 3.1 | 3.2 | 0.1 | 15% | 23% | 0.1% | 54% | 0% | 8% |
| **Job** | | **31** | | | **229** | **51** | | | | | | |

The typical step took 375 ms, and the slowest 1% took 1,246 ms. The limit takes the rate that these machines sustain together: 44.6 fp32 multiply-adds per ns on average, from 27.6 to 55.2, and twice that for int16.

**The last ones were slower machines.** In the stale passes, the last worker lost 30 s more to its host than the mean, and needed 18 s more CPU time for equal work. 17 machines were last at least once. In a fresh pass, all others wait for that machine's rows, so its delay shows as waiting for rows.

That gives three changes, which meet only at `Boundary` and `Model`: cheaper arithmetic in every step, small frames instead of fp32 rows in the 129 fresh steps, and work that follows the machines' speed.

## With subgraphs, the corrected exchange and relays

**Question:** on separate machines, what do the new passes, the mixed format and the corrected exchange gain, each by itself and together, what do eight blocks per worker cost, and which row of the table is then the largest? One host has no latency, no cost per packet and no slow machine.

**Answer: nothing was gained on these machines. With `--exchange corrected --precision mixed` the job takes 197 s, and with the defaults 246 s, against 191 s with 0.4.1.** The mean machine computes for 48 s of the 197. The largest row is waiting for the rows of machines that their hosts have stopped.

Commit b6afcca0 and release 0.4.1 ran on generator seed 74219 and 64 one-core virtual machines (Zen 4) at 400 Mbit/s, with warm dataset caches. The hosts took from under 1% to 40% of a machine's time, and which machines suffered changed within minutes. Each whole job ran once, in the order of the rows.

| Job | `job_seconds` | Median step, ms | Moves | Bytes | Checked accuracy |
|---|---|---|---|---|---|
| `--exchange corrected --precision mixed` | 197 | 401 | 2 | 25.5 GB | 94.30% |
| Defaults of 0.4.1 | 191 | 397 | 0 | 47.5 GB | 94.23% |
| Defaults | 246 | 350 | 2 | 54.8 GB | 94.22% |
| The first with `--blocks 512` | 306 | 616 | 4 | 31.8 GB | Not checked; it reports 94.30% |

The last job's dataset caches were cold for its blocks, and the first job's steps had also slowed to 570 to 690 ms by then, so its row does not measure the cost of blocks. `halograph profile` gives the first job's table, in seconds. Its limit counts only multiply-adds, at the workers' measured peak rate.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 3 | 0 | 0.5 | 0.7 | 1.1 | 0.4 | 35% | 0% | 28% | 8% | 25% | 4% |
| Set-up | 3 | 0 | 13.9 | 13.9 | 13.9 | 0.0 | 21% | 7% | 0% | 64% | 0% | 7% |
| Restores | 3 | 0 | 0.9 | 0.9 | 0.9 | 0.1 | 2% | 5% | 0% | 80% | 4% | 9% |
| Corrected passes | 400 | 11.0 | 134.4 | 144.5 | 165.9 | 21.5 | 33% | 4% | 0% | 45% | 7% | 10% |
| All-reduces, from the last entry | 400 | 0 | | | 5.2 | | | | | | | |
| Evaluations | 15 | 0.6 | 7.9 | 8.0 | 8.1 | 0.1 | 21% | 6% | 0% | 63% | 2% | 8% |
| Results | 1 | 0.0 | 0.6 | 0.6 | 0.7 | 0.1 | 27% | 8% | 0% | 57% | 1% | 8% |
| **Job** | | **11.7** | | | **197** | **22** | | | | | | |

The slowest 1% of the steps took at least 1,067 ms. Here *host* includes the tunnel. **The last ones were machines that their hosts stopped:** the five that were last longest cost 52 s, and the host explains 83 to 91% of each one's delay.

### Each change by itself

Median step in ms, of three alternating jobs of 32 steps with `--rebalance off`:

| Exchange | 0.4.1 | b6afcca0 | Its mean computing |
|---|---|---|---|
| Exact, fp32 | 687, 698, 726 | **831, 887, 803** | 203 |
| Corrected, mixed | | 568, 691, 600 | 121 |
| Background; int16 before, mixed now | 341, 364, 401 | 399, 423, 348 | 118 |

- **The subgraph passes were slower than the passes that they replaced, in fp32.** For 40 exact steps a worker used 11.0 CPU seconds against 10.1, in both of two pairs. They also lost the overlap of interior rows with the exchange, because every subgraph had boundary rows. [The entry on subgraphs](subgraphs.md) has what followed.
- **Cheaper arithmetic changed no step of the background exchange.** Its step is three times the mean pass, so it is the slowest machine's.
- **Two waits per step cost about 200 ms here,** by the last two rows, whose arithmetic is equal. A replay of recorded speeds had predicted 4 to 9%. The likely cause is that hosts stop a machine for parts of a step, and each wait then costs the longest stop among 64.
- **A move costs about 5 s,** because it repeats the set-up, and two machines that caused moves had recovered after 54 and 75 s.

### What stands in the way

| Obstacle | Seconds of the 197 | Remedy to try |
|---|---|---|
| Waiting for rows and slower machines in the passes, and their tail | 97 | Overlap in every pass; moves without a set-up; stealing |
| Computing in the passes, at a quarter of the peak | 48 | The prototype's 61 ms per pass, instead of 120 |
| The host and sending in the passes | 20 | Fewer messages |
| Three set-ups | 16 | A set-up log per block |
| Evaluations, which send 6.6 MB per worker each | 8 | Send only the rows that a split needs |

So the corrected exchange has not passed the gate of being no slower than 0.4.1, and stays optional.

## With the overlap restored

The passes of 1e4f6a1b overlap the exchange again in `fp32` and `auto`, but not in `mixed`. A second set of 64 such machines ran these jobs once each, in this order, on the same graph. **Their hosts grew busier throughout, so the times rank nothing:** the same job of 0.4.1 took 208 s and, 20 minutes later, 316 s. Three alternating runs were planned, and abandoned for that reason.

| Job | `job_seconds` | Median step, ms | Moves | Bytes | Checked accuracy |
|---|---|---|---|---|---|
| Defaults of 0.4.1 | 208 | 361 | 1 | 49.5 GB | 94.22% |
| `--staleness 0` with 0.4.1 | 346 | 763 | 1 | 83.1 GB | 94.29% |
| Defaults | 283 | 514 | 1 | 50.0 GB | 94.24% |
| Defaults of 0.4.1 | 316 | 541 | 3 | 53.3 GB | 94.23% |
| `--exchange corrected --precision mixed` | 408 | 839 | 1 | 40.7 GB | Not checked; it reports 94.28% |

In the last job, the mean machine computed for 49 s, as before, and three machines that their hosts stopped cost 201 s. Its passes sent twice the bytes of the first set's, probably because their frames were relayed.

One idle host has no such machines. There, on 2.5 million nodes, the corrected exchange with the mixed format took 45 to 48 s, the defaults 65 to 78 s, and 0.4.1 63 to 66 s.

## How hosts stop a machine

**Question:** how long are the stops, how long does a machine keep suffering them, and do they shrink when it has less work? That decides whether moving blocks away can remove its delay. And which rounds make the set-up take 4.6 s on 64 machines, against 0.65 s on one host?

**Answer: the stops are short, and less work does not shorten them. They act as a speed that varies from one fraction of a second to the next, so moves can remove only a fifth of a step.**

A loop of multiply-adds ran on 64 new one-core machines, without any traffic, for a share of every 200 ms. It recorded each gap of over 2 ms. Each share ran three times for 20 s.

| Busy share | Median gap; p99; longest, ms | Time lost by the worst three machines | Slowest rate of a period, over the mean |
|---|---|---|---|
| 100% | 3.2; 25; 119 | 16%, 12%, 10% | 0.49 |
| 50% | 3.1; 20; 135 | 27%, 24%, 20% | 0.39 |
| 12% | 3.1; 21; 76 | 45%, 36%, 36% | 0.26 |

The guess had been that a host favors a machine that is mostly idle. It does not. A replay of the first row's speeds gives these steps, in ms. Every wait for all machines costs 18 ms, which a real round took from its last entry to its median exit. Moves are free and follow every 8th step. A thief holds 8 blocks of others, and asks their owners.

| Work between waits, ms | Fixed | Moves, 4 blocks each | Also stealing in the first phase, 8 blocks | In every long phase |
|---|---|---|---|---|
| 50, 11, 55: as b6afcca0 | 325 | 285 | 247 | 242 |
| 33, 8, 37: the prototype's arithmetic | 250 | 225 | 198 | 190 |
| 36, 42: one round | 220 | 191 | 166 | 162 |
| 78: no round | 184 | 157 | 125 | 125 |

The real job of the first row took 430 ms on these machines, since its traffic adds work and stops. So each ms of arithmetic costs about 2 ms, and each wait 30. Stealing only in the forward phase, where no activations bind a block, gives nearly all that stealing can. **Even then such machines allow about 165 ms, and a fourfold gain needs 110.**

The set-up took 4.4 s, of which 1.4 s were CPU time, and 0.55 s of those page faults. The slowest machine doubles each of its phases. The halo's features and their aggregates, 12 MB each, take 1.0 s, and 16 other waits for all machines about 0.8 s.

## With one round, moves and 16-bit codes

**Question:** are whole jobs with the corrected exchange, the mixed format and several blocks per worker no slower than with 0.4.1, on 64 and on 254 machines? That is the gate of each as a default. What does each gain by itself, and which row is then the largest?

**Answer: they are 1.25 to 1.9 times as fast on 64 machines and 1.3 times on 254, after one run on 254 had been slower. The largest row is the wait for whichever machine its host has just stopped.** The speed gate is passed.

The machines have one core and 400 Mbit/s, and warm dataset caches. *New* is `--exchange corrected --precision mixed`. Runs of one set are in their order.

| Set, generator seed and commit | Job | `job_seconds` | Median step, ms | Bytes |
|---|---|---|---|---|
| 64 machines, 90413, 9f0f8111 | New, 256 blocks | 91 | 183 | 18 GB |
| | 0.4.1 | 107 | 193 | 48 GB |
| | New, 64 blocks, no moves | 87 | 181 | 16 GB |
| | New, 256 blocks | 84 | 176 | 18 GB |
| | 0.4.1 | 112 | 220 | 48 GB |
| | New, 256 blocks, no moves | 100 | 211 | 18 GB |
| Those and 190 more, d903b4a4 | New, 508 blocks | **136** | 274 | 35 GB |
| | 0.4.1 | 123 | 224 | 114 GB |
| 254 others, 36739, the proposed defaults on bbd75dab | 0.4.1, alternating with the next row | 116, 112, 114 | 150, 147, 200 | 118 to 129 GB |
| | New, 508 blocks | 88, 89, 87 | 173, 183, 179 | 38 GB |

Equal block counts gave one digest in each set. On the last set, an independent forward pass gave 95.31%, and 95.35% for the first job of 0.4.1, whose three jobs spent 4 to 8 s on moves. The slower run on 254 machines was not repeated on its machines. Three of them cost it 27 s, and it preceded the repair of the route below, so neither cause is established. **254 machines are no faster than 64.**

### The table

Commit 00e45513 ran on generator seed 68111 and 64 slower machines, in turn with 0.4.1: [97 to 100 s against 172 to 193 s](../docs/benchmarks.md#the-main-job). This is the second of those jobs, with 256 blocks, of which it moved 60. The limit counts multiply-adds at the workers' measured peak rate.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 1 | 0 | 0.2 | 0.3 | 0.4 | 0.1 | 43% | 0% | 27% | 0% | 29% | 2% |
| Set-up | 1 | 0 | 3.2 | 3.2 | 3.2 | 0.0 | 26% | 6% | 0% | 64% | 1% | 3% |
| Corrected passes | 400 | 10.5 | 67.1 | 73.4 | 86.9 | 13.5 | 47% | 3% | 0% | 36% | 9% | 5% |
| All-reduces, from the last entry | 400 | 0 | | | 4.6 | | | | | | | |
| Evaluations | 15 | 0.6 | 4.0 | 4.0 | 4.1 | 0.0 | 38% | 5% | 0% | 50% | 2% | 6% |
| Results | 1 | 0.0 | 0.4 | 0.5 | 0.5 | 0.0 | 34% | 5% | 0% | 55% | 1% | 4% |
| **Job** | | **11.2** | | | **100** | **14** | | | | | | |

The typical step took 209 ms, and the slowest 1% at least 530 ms. No machine delayed the job by over 5%; of the five that were last longest, three had slower processors and two were stopped by their hosts. It sent 29 GB, against 18 GB on the first set, probably because its rounds are now relayed.

| Obstacle | Seconds of the 100 | Remedy to try |
|---|---|---|
| Waiting in the passes, and their tail | 47 | Stealing in the forward pass; work that can overlap the round |
| Computing in the passes, at 30% of the peak | 34 | The prototype's kernels are a quarter faster |
| Set-up, evaluations and results | 9 | Fewer waits and page faults in the set-up; evaluations that compute only the splits' rows |
| The host and sending in the passes | 6 | Hubs' parts summed in the relays |
| All-reduces | 5 | |

Commit c33a6e68 makes the three settings the defaults of large jobs, averages their weights and deletes the guard. It was adopted once [the gate](accuracy-gate.md#the-third-run) had passed.

On those machines, the defaults of that commit, with the guard, took 159, 192 and 175 s. One run each, with 256 blocks, showed what each part gains by itself: exact rows took 239 s in fp32 and 181 s in the mixed format, and corrected rows 167 s in fp32. With both and 64 blocks that never moved, the job took 118 s.

### One step on 64 machines

A patched build logged each worker's entry and exit of every collective, and changed the route every 8 steps of one job with 64 blocks. Times are ms from the step's start, averaged over about 45 steps per route.

| Route | Forward pass ends: median, 90%, last | Round ends: median | Backward pass ends: median, 90%, last | Step |
|---|---|---|---|---|
| Direct | 30, 52, 85 | 99 | 129, 143, 175 | 186 |
| Two hops | 27, 40, 75 | 92 | 121, 134, 155 | 167 |
| Three hops | 27, 42, 77 | 108 | 137, 151, 172 | 184 |

- Each pass takes 26 ms of CPU time, and its slowest machine 63 to 75 ms. No machine's mean exceeds 45 ms, so **the last one differs from step to step, and no placement can remove it.**
- The cost model had chosen direct sends, because its estimate of a round counted every boundary row: 1.5 MB instead of 0.3. It now takes the model's real rounds.
- Direct sends also lengthen the forward pass of the slower machines, which receive 63 messages while they compute.

### Routes on 254 machines

The same method, with 508 blocks and about 47 steps per route. A step had two rounds, and 24 ms of CPU time. A group's gateway was its member with the shortest recent passes.

| Route | Mean step | Median |
|---|---|---|
| **Three hops, in which the 26 to 44 slow workers relay nothing** | 182 | 175 |
| Three hops | 217 | 218 |
| Two hops | 243 | 220 |
| A gateway for 16 workers, and one hop between gateways | 195 | 172 |
| A gateway for 8, and one hop | 179 | 165 |
| A gateway for 4, and two hops | 174 | 155 |

Keeping slow workers out of the relays gains 16%, and choosing the best ones at most 4% more by the means, so the first row stays. All-reduce slices on each group's best three workers took 23 ms after the last entry, against 16.

**A wrong guess:** the second round takes about 45 ms, so one round should have gained that even with up to three times the rows. The whole job then took 92 s and 66 GB, because each of 508 blocks sends its part of every hub to all others. The limit stays at twice the rows. Summing a hub's parts in the relays would remove those rows.

## With the new defaults

**Question:** how long does the main job take on 64 machines with its defaults, once hubs' parts are summed in the relays and the kernels are faster? What does each change gain, and what does a destroyed machine cost?

**Answer: [80 to 85 s, against 99 to 105 s](../docs/benchmarks.md#the-main-job) for 0.4.1, on Zen 5 machines with generator seed 47713.** Faster processors help 0.4.1 more, because its step waits for all machines once, and this one twice. [Another entry](slowest-machine.md#on-64-machines) has the single changes. No machine was destroyed. During the last two pairs, the run below used other machines of the same pool.

This is the second job of commit 9a199572, which moved 89 blocks.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 1 | 0 | 0.1 | 0.2 | 0.3 | 0.1 | 27% | 0% | 24% | 0% | 48% | 1% |
| Set-up | 1 | 0 | 2.4 | 2.4 | 2.4 | 0.0 | 22% | 6% | 0% | 69% | 1% | 2% |
| Corrected passes | 400 | 5.0 | 43.7 | 52.8 | 67.9 | 15.1 | 38% | 3% | 0% | 38% | 17% | 5% |
| All-reduces, from the last entry | 400 | 0 | | | 5.0 | | | | | | | |
| Evaluations | 15 | 0.3 | 3.5 | 3.6 | 3.6 | 0.0 | 22% | 4% | 0% | 69% | 1% | 4% |
| Results | 1 | 0.0 | 0.9 | 0.9 | 0.9 | 0.0 | 22% | 4% | 0% | 70% | 1% | 3% |
| **Job** | | **5.3** | | | **81** | **15** | | | | | | |

The limit counts multiply-adds at the workers' measured peak rate. Each worker's 400 MB would take 8 s of its link. The typical step took 140 ms, and the slowest 1% at least 465 ms. Each of the five machines that were last longest cost 2 to 5% of the job, mostly because its host stopped it.

**What stands in the way:** the passes compute for 20 s and wait for 44 s, including their tail. [Stalled messages](slowest-machine.md#stalls) are up to 14 s of that. A fourfold gain would be 26 s on these machines, so it needs nearly all waiting to go.

## A billion nodes

**Question:** does the main job's model train on 1 billion nodes and 64 machines with 8 cores in 10 minutes, through a lost machine? Are its predictions right, and does `plan` predict its memory and its step? One host can hold only one of its partitions.

**Answer: [it trains, but in 810 s](../docs/benchmarks.md#a-billion-nodes), and `plan` is too low.** The machines had 8 cores with AVX-512 and no cap on their links. The limit counts multiply-adds at the measured peak rate, or a phase's bytes at 1,400 Mbit/s.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 2 | 0 | 5 | 7 | 18 | 11 | 48% | 0% | 24% | 0% | 21% | 6% |
| Set-up | 2 | 8 | 53 | 53 | 73 | 20 | 40% | 40% | 0% | 15% | 0% | 5% |
| Corrected passes | 405 | 51 | 420 | 482 | 666 | 184 | 36% | 10% | 0% | 35% | 13% | 6% |
| All-reduces, from the last entry | 405 | 0 | | | 5 | | | | | | | |
| Evaluations | 15 | 5 | 24 | 25 | 25 | 0 | 31% | 11% | 0% | 52% | 0% | 5% |
| Results | 1 | 1 | 6 | 6 | 6 | 0 | 39% | 9% | 0% | 43% | 2% | 6% |
| **Job** | | **66** | | | **810** | **217** | | | | | | |

- The typical step took 1.5 s, and the slowest 1% at least 6.2 s. The five machines that were last longest cost 3 to 5% each, and their hosts caused over three quarters of that.
- The lost machine was declared so after 9 s. The spare needed 22 s more, and the job repeated 5 steps.
- The mean worker computes for 0.43 s per step, against the 0.36 s of `plan`, which has no term for waits or for a tail.
- The job moved 431 of 512 blocks, and saved 42 times. The peak of 25.1 GB exceeds the rehearsal's 18.8, probably by the blocks that a worker holds for moves.
- The job sent 879 GB: 478 for the steps, 191 for set-ups and moves, 135 for checkpoints and 73 for evaluations. `export` took 107 s.

## Release 0.4.0 against 0.3.0

The workers are 64 one-core virtual machines (Zen 3, AVX2) on shared hosts, capped at 400 Mbit/s, with warm dataset caches. Their speeds differ by a factor of two or more, and their network is a user-space tunnel on the same core. Commit 4e008d86 and release 0.3.0 alternated on generator seed 58211. An independent forward pass over the exported weights gave each accuracy.

| Job | `job_seconds` | Validation accuracy | Fresh steps | Evaluations | Bytes sent | Moves |
|---|---|---|---|---|---|---|
| Defaults | 228, 280, 220 | 95.53, 95.56, 95.50% | 65 to 72 | **8 to 15 s** | 41, **47**, 40 GB | 1, 3, 1 |
| Defaults of 0.3.0 | 592, 550, 611 | 95.48, 95.47, 95.48% | 129 | 11 to 14 s | 466 GB | 1 each |
| `--staleness 0`, one run | 338 | 95.55% | 400 | 12 s | 85 GB | 2 |

By the medians, the gain is **2.6x** over 0.3.0 (target: 5x), and **1.49x** over synchronous training (target: 1.5x). In the run of 280 s, a slow machine [got its share back too early](bugs/slow-worker-got-whole-share-back.md). A fresh step takes **0.7 to 1.0 s** once the slowest machines are relieved, and the median step **390 to 510 ms**. The mean worker computes for about 220 ms of that, or 88 s in 400 steps, and then waits for the slowest machine.

These runs had the exchange of release 0.4.0: 64 exact steps, and then background rows.

Faster processors gain more, because 0.3.0 mostly waits for its links. Earlier commits with these defaults gained 2.9x on Zen 4, and 3.8 to 4.0x against one run of 0.3.0 on Zen 5. [The journal](modes-on-machines.md) has those runs and the breakdown of a step.

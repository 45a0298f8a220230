# Where the main job's time goes

**The [main job](../docs/benchmarks.md#the-main-job) takes 167 s, which is 5.9 times its limit of 28.5 s.** The machines are mostly busy, at a third of their peak rate, and a fifth of the time is the long tail of slower machines. Nothing was optimized after this measurement. A later fix [lengthened the synchronous start](bugs/plateau-after-early-end.md) from 64 to 128 steps; at the times below, that adds about 12 s.

## Method

The job ran at full size: 20 million nodes (generator seed 90417) on 64 one-core virtual machines with AVX2, each capped at 400 Mbit/s, with warm dataset caches. The hosts are shared, and the network is a user-space tunnel on each worker's core.

The build was c63e108f, which is 0.4.1 in development plus a log of each worker's clock, CPU times and `/proc/stat` at every phase. The log's own cost was not measured. `bench/phase_times.py` of 6c0bb148 printed the figures below; [`halograph profile`](profile.md) has replaced both.

Three runs took 175.5, 167.3 and 162.4 s, with one digest, 335 stale steps, and no fault or move. One run with `--staleness 0` took 224.5 s. An independent forward pass gave their weights a validation accuracy of 94.40 and 94.44%.

## The table

It is of the median run, in seconds. All workers meet at the end of each round, such as a step, so the times at which half, 90% and all of them had finished are taken in each round and added up. The shares are of the mean machine's time up to the 90%.

| Phase | Rounds | Limit | Half | 90% | Last | Long tail | Computing | Sending | Disk | Waiting for rows | Waiting for slower machines | Taken by the host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Loading | 1 | 0 | 0.3 | 0.4 | 0.6 | 0.2 | 63% | | 0.3% | 1% | 32% | 4% |
| Set-up | 1 | 0.6 | 3.1 | 3.3 | 3.3 | 0.0 | 20% | 18% | 0% | 53% | 6% | 2% |
| Fresh passes | 65 | 5.0 | 26.9 | 28.8 | 34.4 | 5.6 | 49% | 21% | 0% | 21% | 7% | 3% |
| Stale passes | 335 | 20.2 | 71.8 | 86.3 | 114.9 | 28.6 | 70% | 9% | 0% | 1% | 18% | 2% |
| All-reduces, from the last worker's entry | 400 | 0 | | | 3.4 | | | | | | | |
| Evaluations | 15 | 2.7, with the results | 7.6 | 7.6 | 7.6 | 0.0 | 22% | 25% | 0% | 48% | 1% | 4% |
| Results | 1 | | 2.7 | 2.7 | 2.7 | 0.0 | 17% | 26% | 0.1% | 52% | 0% | 4% |
| **Job** | | **28.5** | | | **167.3** | **34** | | | | | | |

*Computing* is the CPU time of the training thread, and in loading that of the whole machine. *Sending* is all other CPU time: the network and checkpoint threads, and the tunnel, which is three quarters of it. *Disk* is the core's `iowait`, *waiting for rows* its idle time within the round, and *taken by the host* its steal time. An evaluation and the set-up end in exchanges of their own, so their slowest machine shows as waiting for rows, not as a tail.

The other two runs had tails of 41 and 33 s, and in their passes every share is within 4 points of the table's.

| Single operations | Typical | Slowest 1% |
|---|---|---|
| A step | 352 ms | 865 ms |
| A request for the progress, with its TLS handshake (503 requests) | 16 ms | 21 ms |

Checkpoints are written beside the steps. Half, 90% and all workers had their replicas 2.15, 2.21 and 2.47 s after the snapshot of step 200, which is paced on purpose, and 0.08, 0.09 and 0.11 s after the final results.

## The limit

It is the least time for the present algorithm's arithmetic and bytes, if every core ran at the fastest machine's peak. A loop of the product instructions alone reached 51.8 multiply-adds per ns in fp32 and 83.7 in int16, as the best of 40 short bursts. A partition has 312,500 nodes.

| Part | Count | Seconds |
|---|---|---|
| Fresh passes | 65 × [12,780 multiply-adds](fp32-tuning.md#roofline) per node, or 77 ms | 5.0 |
| Stale passes | 335 × [12,905 multiply-adds and 42.2 aggregated entries](int16.md#roofline) per node, or 60 ms; an entry is 12 vector operations, of which a core runs 13 per ns | 20.2 |
| Evaluations and results | 8.8 GB over 64 links of 50 MB/s | 2.7 |
| Set-up | 1.9 GB over those links | 0.6 |

The passes' 28 GB, with all-reduces and checkpoints, need 8.8 s of the links, which could overlap with their arithmetic. Memory traffic, dropout, the loss and the codec count as free.

## Why the last ones were last

**They were slower machines.** No fault occurred, the partitions' loads are within 0.8% of the mean, and the last worker of a stale pass had not waited for rows.

- In the stale passes, the last worker needed 28 s more CPU time than the mean for the same work. It lost 9 s more to its host, and spent 7 s more on sending.
- One machine was last in 116 of the 335 stale passes, and in 173 and 194 in the other runs. Its peak rate was 57.5 multiply-adds per ns instead of 83.7. The slowest machine's CPU time was 1.4 to 1.5 times the median, which is below the 1.7 at which [work moves](stragglers.md#the-third-detector).
- 33 different machines were last at least once.

## What stands in the way of twice the limit

| Obstacle | Seconds | Measurement | Remedy to try |
|---|---|---|---|
| The passes run at a third of the peak | 49 | The median machine computes for 74 s, against the limit's 25. Even the fastest needs 66 s | Less work per node. On an unshared core the fp32 kernels reach 61% of their limit, so first find out how much of the gap is the shared hosts' |
| Slower machines | 51 | In the passes, from the median to the last worker | Shares by speed. [An earlier attempt](modes-on-machines.md#shares-by-speed) gained nothing, because the slow machines changed; here one stayed the slowest in all four jobs |
| Sending on the workers' cores | 14 | 9% of the stale and 21% of the fresh passes | Three quarters is this network's tunnel |
| Waiting for rows | 14 | Fresh passes 6, evaluations and results 5, set-up 2, stale passes 1 | Overlap an exchange with the rows that do not need it |

Twice the limit is 57 s, which is less than the fastest machine's computing alone. So no change of coordination reaches it before the arithmetic is faster.

Larger loads were not tried in this measurement. [300 machines](hundreds-of-machines.md) were hardly faster than 64 with an earlier build.

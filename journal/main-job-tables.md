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

# The final check of release 0.2.0

**Superseded** by [quorum-removal](quorum-removal.md) and [restart-rule](restart-rule.md), which changed what it checked.

## Problem

After [the first check of this release](promise-checker-quorum.md), evaluations and rows were deferred, late gradients were settled
in parts, and the leader gained new rules for hangs, links and exclusions. That check's run on real machines had failed on its
set-up, and its hour had neither int8 nor a quorum.

## The new promises

| Promise | Check |
|---|---|
| Each due step has its metrics, over all nodes | The history's evaluated steps, and that each accuracy has its split's denominator. A replay alone would repeat a lost evaluation. |
| The best model is the one that was evaluated | Its file's digest and `best_metrics` equal the best history line, and `predict` agrees within half a point. Progress must name a metric that the history has. |
| A deferred evaluation has its own step's weights | A single case: replays with evaluation intervals of 1 and 4 end each evaluation at other steps, and gave the metrics of interval 12 bit for bit |
| The same with crashes during a replay, a target metric, early stopping, and cancellations | Single cases, with 25 recoveries |
| Deferred rows and settlements in parts | The traces and replays, with `--workload main`: GraphSAGE, int8, one thread and a quorum |
| A hung thread stops no job | `hang_training_thread` stops that thread with ptrace until both jobs have saved new steps. In a single case, steps resumed after 3.1 failure timeouts. |
| Broken links are blamed on their common end | `cut_worker_from_peers` lasts as long |
| An exclusion survives a failover | A single case: the same state and reason after kills of the leader and of all coordinators |
| Upgraded jobs have a best metric, and no comparable digest if both releases computed steps | [The upgrade](#the-upgrade) |

Five more falsified records must be reported.

## What it found

| Finding | State |
|---|---|
| After a rollback, progress showed the discarded steps' best model, such as `best_step` 286 at step 280. Under a quorum the job may never reach that metric again. Exports were right. | Fixed: the summary returns to the saved step's |
| A new leader shared its one core with a worker and two busy loops. Seven healthy workers of 20 took 12 to 15 s to reconnect, and were lost after the timeout of 4 s. Their job stalled for 10 s and lost no step. | Open. They returned as the load ended. A worker restarts a connection that is silent for half a timeout, which may be the cause. |
| A quorum job of four workers stored 88 bytes of history per step, where the guarantee said 65 | The guarantee names the participation record |

## On one host

The load average was 50 to 1,300. Each run has two concurrent jobs. `long` and `wide` were not run.

| Commit | Workload and settings | Seed | Faults | Jobs | Recoveries | Moves | Verdict |
|---|---|---|---|---|---|---|---|
| 1217ac6 | `main`; kills and the two new faults | 80 | 8 | 13 | 7 | 0 | **Failed**: `best_step` |
| 1217ac6 | `main` | 82 | 65 | 65 | 35 | 1 | **Failed**: `best_step` |
| d9bcf28 | `main`, whitened | 83 | 58 | 55 | 22 | 2 | Passed |
| d9bcf28 | `small`, int8, AdamW | 84 | 65 | 71 | 33 | 0 | Passed |
| 3571d2e | `main`, after the fix | 82 | 61 | 62 | 25 | 1 | Passed |
| e39e22f | `main` | 93 | 63 | 91 | 27 | 1 | Passed |
| e39e22f | `small`, int8 | 94 | 59 | 86 | 28 | 2 | Passed |
| e39e22f | `quorum`, AdamW, 2 layers | 95 | 66 | 63 | 29 | 2 | Passed |
| e39e22f | `main`, whitened | 96 | 66 | 64 | 33 | 2 | Passed |
| e39e22f | `heavy`, whitened | 98 | 30 | 11 | 17 | 0 | Passed |
| e39e22f | `unstable` | 41 | 61 | 84 | 30 | 2 | Passed |
| 57804fd | `main` | 99 | 66 | 70 | 28 | 2 | Passed |
| 57804fd | `main`, whitened | 100 | 60 | 64 | 28 | 2 | Passed |
| 57804fd | `damped`; no recovery began at a damped step | 101 | 45 | 42 | 20 | 0 | Passed |

## On real machines

The set-up had failed because a synchronous reference held the workers. Those references now run on one host, with three workers, and
the others end before the first fault. Two sequences run one job each at a time, so the cluster always has enough workers. Each machine's
clock offset is sampled every 3 s and interpolated, with a tolerance of 5 ms. A rehearsal on five workers failed only for lack of a late pass,
which its jobs of two workers cannot have.

At e39e22f, 20 one-core virtual machines were workers, three of them also coordinators, for nine minutes. On 200,000 nodes, jobs of 16
workers had the default quorum and int8, with Adam or the whitened optimizer. Jobs of three had AdamW and int8 in lockstep, or a 2-layer GCN with
`--quorum 0.6`. There was no archive. **The run passed.**

| | |
|---|---|
| Faults | 34: 12 power losses (3 of all machines, 4 with an emptied disk), 7 partitions, 5 pauses, 5 full or slow disks, 5 slowdowns |
| Jobs; recoveries; moves | 58; 18; 1 |
| Uses of rows within the bound | 397,103 |
| Pieces on two machines in time | 4,806, and none undecided |
| Jobs equal to their replay; to the undisturbed run | 40; 18 |
| Evaluations while a partition was late | 852 |
| Largest gap to synchronous training | 0.12 points |

## The hour

Two soaks ran side by side at e39e22f, in int8 and with unchanged limits. Both passed, with all 46 resource series. A four-minute trial had
failed on a coordinator's descriptors, as such short soaks do.

| | Lockstep, seed 92 | `--quorum 0.6`, seed 91 |
|---|---|---|
| Faults; recoveries; moves | 502; 182; 6 | 409; 155; 2 |
| Steps | 189,399, equal to the undisturbed run's | 91,771, equal to the replay's |
| Peak memory of the worker that never restarts, by half | 63 and 66 MB | 62 and 64 MB |
| That of its machine's coordinator | 42 and 43 MB | 41 and 43 MB |

**Only 428 of the quorum job's updates had a late pass**, so the hour says little about a sustained quorum. The guard suspended it 20 times.
From step 984 on, each return to the quorum ended within 62 steps, with a loss up to 8 times as high (0.031 to 0.259). That is Adam at a constant rate
on four workers, with a worker that runs a quarter of the time. The accuracy of a job that ends in such a spike was not measured.

## The upgrade

The cases of the first check were made again with 0.1.0, and all open and continue at e39e22f, after `cluster rotate`. Earlier history lines
are unchanged, and scores are within 0.0001. Both of that check's gaps are closed. A synchronous job that continues from step 60 now has the
accuracy of 0.1.0 but another digest, as the changelog allows. A replay of a job of 0.1.0 fails, and says that it needs the original build.
Of the 195 tests of 0.1.0, the same 187 pass.

## Review of the changed fault tests

| Change from 381810b to 57804fd | Finding |
|---|---|
| The crash-loop tests no longer clear a worker's faults | Stricter. The bound of 13 crashes holds under default settings again, also with spares and failovers. Two of them wait for faults to expire, which 0.1.0 did not need. |
| The simulation gains hangs and slowly opening links | Stricter. The new kind of fault changes what each old seed draws. |
| `UsesShardsThatItReadAheadOfAMove` | As strict: its set-up moved to a function. |
| `GroupEstimatorTest` expects a settlement in parts | As strict: the values are exact, and sum to one settlement. |
| `HaloOutputsTest` restores at one step instead of three | As strict: the switch that those steps surrounded is deleted. |
| A slowed worker's stops last at most a second | Milder only where the test injected a lost worker by mistake. The assertions are unchanged. |
| A cache rebuild is judged by the replicas that preceded it | The old check was wrong. The new one overlooks a copy made between the last poll and the restart. |
| `test_lab_job.py` is skipped without SciPy | Not a fault test, but such a host no longer runs it. |

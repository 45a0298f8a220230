# When a checkpoint is taken, and what the last one holds

## A checkpoint is due while the previous one is uncommitted

| Option | Consequence |
|---|---|
| Wait for the commit | Saved steps are exact multiples of the interval, but steps stop during a leader failover, and while one disk is full |
| Skip it | Never waits, but a job with short steps saves an arbitrary subset, and can lose two intervals of work |
| **Wait up to 0.5 s if a leader is in contact, then take it at the first step after the commit** | Multiples in the normal case. A silent leader costs one wait, and a dead one none |

The wait is local and precedes the step. The decision is collective: "due" and "pending" both ride that step's
all-reduce. The five-minute timer spans generations; otherwise a fault every four minutes would prevent every save.

Three cases replace a pending checkpoint instead of waiting for it: the final checkpoint, that of a move, and SIGTERM
without a leader, where the archive needs the latest step and no commit can follow.

## The final checkpoint includes the caches

Before the exact forward pass overlapped with this transfer, with 19 MB per worker at 400 Mbit/s, the time outside all worker phases was
0.46 to 0.66 s in five runs, of which the link explains 0.39 s. The main job's largest partition has 39 MiB, which
is 0.8 s by calculation.

| Option | Saves | Cost |
|---|---|---|
| **Save the caches at full link speed** | | The time above |
| Save empty caches at the last step | All of it | `resume --steps N` starts with a cache rebuild, so an extended job differs from one submitted with N steps |
| Report `succeeded` with the results, and `saved_step` once the caches follow | All of it | A succeeded job whose saved step is not its last, two manifests of one step, and workers that are still busy with a finished job |
| Report both at once, and replicate the caches afterwards | All of it | Breaks promise 2 for that step |

Only the first was built. For a job of days the transfer is negligible, and an exact extension is worth having.

A wrong guess: the caches are handed to the writer before `compute_results`, to overlap with the exact forward pass.
But the trainer ran that pass inside the last step, so nothing overlapped. The pass now runs in `compute_results`
([one-host-speed.md](one-host-speed.md)), and no longer in
the last step. That pass is limited by the same link in any case.

## The default period

With five minutes, a crash repeated up to five minutes of work, although a checkpoint of the main job costs about 0.3 s.
The period is now 20 s, which with a paced transfer of a third of it bounds the repeated work by 27 s, or 50 times the cost.

| Measure of the cost | Outcome |
|---|---|
| Step times during a transfer, against those outside | Not built. Noise of 6% over a third of the period already equals 2%, at any period |
| The `snapshot` phase of the statistics | Not built. It includes each step's bookkeeping, which grows with the period |
| **The snapshot's time, plus 6 ms of processor time per MB** | The first part is measured in the job. The second is the [profile](checkpoint-replication.md#processor-time) of the network and storage threads, which cannot be told from the steps' own traffic |

Any worker's request starts a checkpoint, so the cheapest partition would decide. The leader therefore passes the highest cost to all.

## A replaced checkpoint took space

The final checkpoint replaces a pending one, whose files stayed until the next commit: three checkpoints on a disk that is
documented to need two, and a job that never ended. Waiting for the pending one would add its transfer to the job, and would not
cover a move. Workers now report the checkpoint that they have begun, and the leader releases any earlier one for which a receipt
is missing. A receiver also drops the partial upload of such a checkpoint, which had stayed for a minute.

## The period under faults

With one fault per 30 s, a period of 20 s repeated 8 to 18 s per fault. It was wall time, so after a slow detection it expired during the outage, and saved the first step after the
recovery, which was worth nothing. The period now counts only completed steps.

| Decision | Reason |
|---|---|
| sqrt(2 x cost / fault rate), but at most 3% of the time | It minimizes checkpoints plus repeated steps. At one fault per 30 s the 3% always decide |
| 1% without recent faults | The first version used 3% there too, which a unit test showed to raise a large job's fault-free cost from 2% to 3% |
| The measured delay of steps is used after all, but never lengthens the period beyond the earlier rule | With 32 workers on three cores a checkpoint of 0.35 MB each delayed the job by 0.3 s. Its bytes explain a hundredth of that, because the rest is per file and per connection, on shared cores |
| Only partition 0's measurement counts | Any request starts a checkpoint, so the lowest of all noisy values would decide |

Processor time per checkpoint of that job, from 100 steps with one every 10 against none: network threads 500 ms, disk threads 165 ms, training threads 80 ms, the writer and the replica server 60 ms,
workers' control threads 60 ms, coordinators 70 ms. The guess was the syncs. But half of the network threads' share was libcrypto, for one TLS handshake per piece. The writer now keeps its connection.

32 workers, 100,000 nodes and `--guard off` on three cores of an overloaded host, with four crashes in 120 s, one run each. Times are seconds per fault.

| Build | Spares | Period | Detection and waiting | Restore | Repeated steps | Goodput |
|---|---|---|---|---|---|---|
| 0.3.0 | 3 | 20 | 0.8 | 1.5 | 12.6 | Not usable: the host slowed down threefold |
| This period, and [survivor checkpoints](survivor-checkpoints.md) | 3 | 8 to 12 | 0.3 | 0.6 | 6.5 | 73% |
| With the kept connection | 3 | 7.5 to 10 | 0.3 | 0.5 | 1.4 | 100% |
| Without it, and with the short wait for a lost worker | 0 | 8 to 10 | 2.3 | 0.7 | 0.6 | 87% |

The last two rows were lucky: their faults followed checkpoints closely, and the third row's host sped up by 8%. With faults at random times, half a period is repeated, which projects to
about 81% with spares on these cores. The restore itself was 0.5 s in 0.3.0 too while the host was quiet, and was not shortened.

With int16 and 8-bit rows, the same job with three spares ran once more per kind of fault, with the same period rule:

| Fault | Period | Detection | Restore | Repeated steps | Goodput | Time outside those three |
|---|---|---|---|---|---|---|
| Crash | 4 to 10 | 0.4 | 0.4 | 2.9 | 90% | 88% |
| Silent machine | 3 to 9 | 3.5 | 0.5 | 2.9 | 93%, inflated because the host sped up after the baseline | 77% |

The last column omits the checkpoints' cost of up to 3%, so both are close to their targets of 85% and 75%. Without the 3% limit, a checkpoint of 0.2 s would gain 2.6 points by calculation; that was not built.

## The cost and the fault rate in 0.4.0

The *estimated cost* is the slowest partition's snapshot time plus 6 ms per MB and thread. The *cost* is the highest of that, 30 ms, and the median
time by which the last seven checkpoints delayed the steps. The *fault rate* is the highest k / (time since the k-th latest recovery), for k up to 8, and at least one per 10 minutes.

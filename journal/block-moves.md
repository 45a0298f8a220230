# Moving blocks while a job trains

**Problem.** On 64 machines, [half of the main job's time](main-job-tables.md) was waiting for a few machines that their hosts slowed down. A move cost about 5 s, because it started a generation and every worker repeated its set-up. So did the loss of a worker without a spare. A block's set-up is collective, so no worker could build one block alone.

**Decision.** Each block logs what it *sent* during its set-up. From the other blocks' logs, a worker builds a block on a background thread, and all workers switch at a step without caches. [blocks.md](../docs/design/blocks.md#moves) has the protocol.

## Building one block alone

| Option | Outcome |
|---|---|
| Log what a block received, and let its owner send that to the target | The first plan. Not built: the log is lost with its worker, so recoveries would need a second log, and all its bytes would leave the one machine that is slow |
| **Log what a block sent** | One log serves moves and recoveries, and every worker sends a small part |
| Send the built block | Not built. Every model's plans would need a format, and a block is many times its log |
| Read the halo from the dataset | Not built. The halo touches most shards, and a block must also learn who reads it |

In a recovery, a loaded block replays its log as one more fiber of the ordinary `BlockRouter`, beside the missing blocks, which need each other's live messages. One thing in a set-up depends on the placement: the number of rounds into which large transfers are divided. The first loaded block therefore supplies it, like the sums. Logs with different round counts, as of a worker that missed a complete rebuild, are detected by a signature, and all blocks are then rebuilt.

A log has the features of every sent row and often their aggregates. With features over twice as wide as the hidden rows, that is a quarter of the features' memory on road-sensor, and most of it on a power-law graph, by their halo sizes. Reserving that would refuse jobs that ran before, so such jobs keep no large log, and still move between generations. A log on disk would remove this limit. It was not built, because its writes would compete with checkpoints for space and syncs, and nobody has measured that.

## The protocol

| Option | Outcome |
|---|---|
| The leader decides | Not built. It is off the step path, and its reports are a heartbeat late |
| Agree on a plan, load, and switch when all targets are ready | The first plan. One slow loader would delay all moves, and the plan would be old when it is applied |
| **Decide anew at each step** | A wish for a block only starts a load. At a keyframe the policy chooses among what is loaded by then, so there is no pending plan |
| Store each new placement in the leader | Not built. Memory reservations and shrinking would follow a placement that is seconds old. Generations start from the leader's own, whose blocks are the last standbys to be evicted |

A switch reuses the route of the generation, so it needs no message and no measurement of the network. Checkpoints needed no change: receipts, manifests and archives already named pieces by block.

**Cost.** With random moves, `perf` gave 165 ms of CPU time for loading a block of 62,500 road-sensor nodes (hidden width 32, mixed format, mean of 32 loads on a busy host). That is about 11 of its passes. A quarter was page faults. The building thread has a nice value of 10, so it mostly uses the time in which a fast worker waits. The threads that read a series would have inherited that, so the priority falls only after the shards are open.

**The logs' traffic.** A block of the main job receives about 6 MB, which is 120 ms of a link, and that step's rows wait behind them. A replay of the policy on the recorded speeds compared an assumed stall of 80 ms per load with three more steps until the block is ready:

| Gain over a fixed placement | No stall, no delay | The stall | The delay |
|---|---|---|---|
| 64 machines, three recordings | 1.35, 1.16, 1.23 | 1.30, 1.14, 1.22 | 1.34, 1.17, 1.23 |
| One of 16 workers 3x slower, changing every 5 s | 1.48 | 1.43 | 1.37 |

So jobs of over 24 workers spread the logs over four steps. That was not measured by itself on separate machines.

## Stealing within a step

The forward pass saves its activations for the backward pass, so a thief would have to run a block's whole step. The caches and the routing would stay with the owner, which would code and forward the thief's rows. A replay used the [recorded speeds](main-job-tables.md#how-hosts-stop-a-machine) of 64 machines, phases of 36 and 42 ms, 18 ms per wait, free moves at every eighth step, and random standbys. The best of five thresholds for granting a block gave these steps, in ms:

| Blocks per worker | Moves alone | 8 standbys, free stealing | With the owner as proxy | The same with the standbys that are reserved (3 and 5) |
|---|---|---|---|---|
| 4 | 167 | 144 | 148 | 153 |
| 8 | 166 | 138 | 144 | 147 |

The proxy was assumed to keep a tenth of the block's work, with 2 ms for a claim and 4 ms for each transfer of rows. So stealing gains about 1.10x of the replayed step at 4 blocks per worker. That omits the loading of three standbys on every worker, which is 0.6 s of CPU time each, and the traffic that made real steps 1.3 times as long as replayed ones. The expected gain is 4 to 7% of the job, below the 10% that was required of it. **It was not built,** so these figures are no measurement of it.

## Recoveries

| Change | Reason |
|---|---|
| Survivors keep their blocks | They loaded all of them again whenever the placement changed |
| Survivors of a corrected job keep the model state of their last keyframe | The job returned to its saved step at seven of eight steps, because the lost worker had caches |
| A job that keeps its blocks shrinks 0.5 s after a loss | The [wait](wait-limit.md) protected the digest and saved two set-ups. Neither is at stake any more |
| Such recoveries no longer shorten the checkpoint period | With a crash every 10 s, it fell to 2 s. A checkpoint every 4 steps cost 16 workers on 1 million nodes 18 and 16% more CPU time in two pairs of runs, to save 2 of a fault's 3.5 repeated steps |

[`bench.goodput`](../docs/benchmarks.md#goodput) ran e1e57592 and 2b4f75cd alternately, three times each, with the same flags. These are the medians in percent, before and after. The jobs without faults ranged from 82 to 110%, so only the large differences count.

| Fault | Corrected, spares | No spare | Exact, spares | No spare |
|---|---|---|---|---|
| A crash every 30 s | 82, 84 | 59, 83 | 91, 92 | 87, 95 |
| A crash every 10 s | 55, 66 | 0, 59 | 75, 87 | 76, 97 |
| A paused worker every 30 s | 29, 75 | 43, 72 | 82, 93 | 77, 85 |
| A paused worker every 10 s | 19, 38 | 1, 36 | 50, 49 | 49, 59 |
| A restart every 6 s | 73, 61 | 56, 56 | 78, 71 | 90, 76 |

The changes were not timed one by one. Restarts lose no step in either version, and **three of their four medians fell.** That is near the noise, but has a plausible cause: for a spare, survivors used to resend their logged messages at once, and now take part in every round of the set-up. A restart costs a checkpoint and a start of 0.7 to 0.9 s, in which the 16 workers take turns on their core. The corrected job misses every target. What remains of a crash is that start, and up to seven steps since the keyframe.

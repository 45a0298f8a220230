# One way to change a job's members

**Problem.** A corrected job with fixed blocks missed every [goodput target](../docs/benchmarks.md#goodput), a rolling restart by 29 points. A job with one block per worker had a second path altogether: it waited up to 30 s, divided its graph anew, and lost its digest.

## Where the time went

These are single runs of 16 workers with 64 blocks on one core of a busy host, on 1 million road-sensor nodes, with steps of 0.3 s. The times are from the start of a generation to its training, in seconds.

| A spare takes over after | Before | After |
|---|---|---|
| SIGTERM | 1.04, 1.13, 1.21 | 0.51 |
| A crash | 1.25 | 0.79 |
| A silence | Not timed | 0.68, with the survivors' checkpoint |

Before, the spare read its shards for 0.15 s and set up for 0.6 to 0.75 s. Four blocks need only 0.2 s of that. The rest was the other 15 workers, which replayed their logs in every round and every all-reduce of the set-up. A survivor's whole restore fell from 0.91 to 0.99 s to 0.45 s after a crash, and to about 0.2 s where the spare had built its blocks. The changes were not timed one by one beyond these rows.

## Building a missing block

| Option | Outcome |
|---|---|
| Survivors replay their logs in the set-up's rounds | The earlier design. Every worker waits in every round |
| **The logs travel in one round, and only the builders run the set-up** | The missing blocks need each other's messages, since their logs were lost with them. They get a router on a subset of the mesh. With one builder it sends nothing, so the same code serves moves |

## Handing blocks over

| Option | Outcome |
|---|---|
| A joining worker enters the generation without blocks, and the workers move some to it | Not built. Blocks drive the collective calls, so a worker without one would need a stand-in for every call. Joining would still need a generation, and so would leaving |
| **It requests the logs from the members, outside the mesh** | It builds while the job trains. The same works for a member that gains blocks, and for a spare during a silence, which builds all of the silent worker's blocks together |
| Switch at a keyframe | The first plan. Eight steps can exceed the time that a worker has after SIGTERM. A checkpoint with caches loses no step either, so the change takes the next step |
| Switch without a checkpoint | Not built. A generation starts from a saved step, and the leader would need a second state for the switch |

So a change still pauses the job for one checkpoint and one warm start. A member's builder has the normal priority, unlike that of a move: with a nice value of 10 it would get a few percent of a busy core, and miss the deadline.

## One block per worker

Such a job now shrinks like any other, and one worker runs two blocks. That keeps the digest and needs no wait, but doubles the step until a worker returns, where a new map of the graph cost a share of 1/n. More blocks by default would remove that. By the cost model of [blocks.md](blocks.md), four per worker add over half to the work of a job with 6,000 nodes per worker, so small jobs keep one. A new block map remains for more workers than blocks, and for workers whose memory does not hold two.

With it went the incremental rebalancing of shards, reduced and trial shares, and the replay of a job through its block maps. A replay keeps only the digests.

## One rule for stragglers

Three windows, of 12, 24 and 96 steps with thresholds of 3, 2.4 and 1.7, are nearly one cumulative sum: the slowdown above 1.7 reaches 15 after 12, 22 and 50 steps at 3, 2.4 and 2. Without a worker's usual slowdown in the threshold, the modeled noise of 64 machines evicted a healthy worker in 1 of 100 seeds, and in another a fast machine that became three times slower took 48 steps instead of at most 30. The windows also ignored a worker that was five times slower in 9 of every 12 steps. The sum takes it out.

## Goodput

[`bench.goodput`](../docs/benchmarks.md#goodput) ran 5cbffacb and 0f397189 alternately, three times each. These are percent. The host stalled during the calibration of the earlier commit's third run, whose control had 148%, so that commit has two figures. The later one has its medians. The small job has the default of one block per worker.

| Fault | Corrected, spares | No spare | Small, spares | No spare |
|---|---|---|---|---|
| A crash every 30 s | 102, 84; 92 | 90, 89; 85 | 102, 111; 99 | 14, 15; 101 |
| A crash every 10 s | 70, 70; 67 | 68, 60; 67 | 96, 93; 90 | 0, 0; 93 |
| A paused worker every 30 s | 85, 75; 81 | 78, 75; 75 | 87, 105; 86 | 13, 16; 87 |
| A paused worker every 10 s | 44, 32; 43 | 40, 39; 39 | 69, 65; 64 | 0, 1; 62 |
| A restart every 6 s | 66, 73; 72 | 63, 62; 64 | 95, 88; 82 | 6, 5; 80 |

**The corrected job gained nothing measurable,** although its pauses halved. The expectation was wrong for this benchmark: its workers share one core, so building in the background costs as much as building in a pause. The small job without a spare gained most, but one core also hides its doubled step. **With spares, every median of the small job fell,** a restart's by about 10 points. No cause was profiled. Candidates are the warm-up pass of each built block, a spare's new connection to every member, and the second checkpoint of a member that saves before the leader's answer arrives.

## Open

- Profile a restart's 1.7 s of the corrected job, and time the handover on separate machines. No destroyed machine of the main job was timed.
- Three workers with two cores each ran 12.4, 12.9 and 12.1 steps per second, against 14.4, 14.5 and 8.9 before, beside the goodput runs. No step's code changed, so repeat that on an idle host.
- A slow worker of a job with one block per worker was not timed. Smaller shares gave 82%, and leaving can give about 50%. More blocks for jobs under a million nodes, where they cost under 3%, would cover the larger ones.
- Jobs with wide features still rebuild all blocks, and every worker must still hold the equal share of blocks.
- The protocol's fields of replay segments, `stop_step`, `cache_rebuild_step` and `first_fresh_step_seconds` are unused, and can become reserved.

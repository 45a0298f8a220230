# The policy of moves

## The problem

A step waits for its slowest worker. On shared hosts that one takes twice the mean one's time, and which one it is changes within seconds or minutes. The leader's straggler rules need 12 to 96 steps of evidence and a new generation, so they act only on the worst and most lasting cases.

[Blocks](blocks.md) can now move between two steps, after their target has loaded them. Every worker must take the same decision from one float per worker and step. The decision must follow a threefold slowdown within a few steps, and must not follow noise: on the recorded machines, one worker's time varies by 30% from step to step, with a long tail.

## Method

The real `MovePolicy` ran inside a replay, which is not part of the repository. A step had three waits for all workers and 100 ms of work, a quarter of it fixed. Loading a block cost its target 12 passes of that block, at half of its core. Blocks moved at every 8th step, and a worker could hold half as many again as it started with, and one more.

| Input | Source |
|---|---|
| Passes | Each worker's time in 255 stale passes of two main jobs on 64 machines, without waits |
| Speeds | A compute loop on 64 other machines, every 2 ms for 99 s |
| Rates | The same on [a third set](main-job-tables.md#how-hosts-stop-a-machine), every 200 ms. It was recorded after the constants had been chosen |
| Equal | 64 workers whose times are drawn from the passes' noise, for 2,000 steps |
| Slow, changing | 16 workers with 8% of noise, of which one is three times slower: always the same, or another every 5 s |
| Bursts | 4 of 64 workers are stopped for 40% of the time, in stops of about 35 ms, for a minute |

## What each part gained

With 8 blocks per worker. Each row adds to the previous one. The figures are speed-ups over a fixed placement.

| Policy | Passes | Speeds | Changing | Bursts | Blocks loaded between equal workers |
|---|---|---|---|---|---|
| Mean plus 1.5 deviations since the last change; one plan at a time, applied once it is loaded | 1.26, 1.34 | 1.27 | 1.05 | 1.26 | 183 |
| At each keyframe, the best placement among the blocks that are loaded by then | 1.28, 1.38 | 1.32 | 1.19 | 1.26 | 197 |
| Free returns first; times of loading workers; a slow worker gives up more in case of doubt; slightly higher thresholds | 1.32, 1.44 | 1.43 | 1.73 | 1.28 | 124 |
| A load on one target does not delay the others | 1.33, 1.45 | 1.47 | 1.71 | 1.28 | 118 |
| **Thresholds for equal workers** | **1.30, 1.44** | **1.43** | **1.67** | **1.25** | **7** |

The first version ignored the time of a worker that was loading. When such a worker became the slow one, it loaded for 25 steps, and the policy saw nothing meanwhile. It also unloaded only the slowest worker, so a recovered one loaded that worker's blocks instead of taking back those that it still held.

The last row raised the threshold of a change from 5 to 8 standard errors, the margin of a move from 1.5 to 3, and the gain that justifies loading from 6 to 8%, and counts one deviation. The threshold of a change mattered most, because two long steps in a row are common. With lognormal noise of up to 20%, equal workers see no move at all.

## Results

| Blocks per worker | Passes | Speeds | Rates | Bursts | Goodput: slow; changing |
|---|---|---|---|---|---|
| 4 | 1.30, 1.41 | 1.37 | 1.16, 1.25 | 1.20 | 84%; 58% |
| 8 | 1.30, 1.44 | 1.43 | 1.18, 1.25 | 1.25 | 93%; 63% |

With nearly the same constants, 2 blocks gave 1.27 and 1.32 on the passes, 1.24 on the speeds and 59% with a slow worker, and 16 gave no more than 8. On the rates, no single constant changed the result by more than 0.03 when it was halved or lowered by a third.

**In the replay, the changing worker misses its target of 70%.** Three steps detect it, about three load its blocks, and four pass on average until the keyframe. Each of them takes three times as long, which is more than half of the 5 s. A second copy of every block would save the loading, for twice the memory and set-up. It was not built.

## With real workers

[The benchmarks](../docs/benchmarks.md#blocks) have 92% with a slow worker and 83% with a changing one, at 4 blocks each. That is above the replay's figures, partly because an eighth of the steps were undisturbed, and probably because the steps also wait for the network. Relative to the undisturbed job with one block per worker, they are 84% and 76%.

The undisturbed jobs moved 23 and 34 blocks, and took 9 and 15% longer than with one block per worker. That was not reproduced. On another host of the same kind, three alternating jobs of 300 steps took these seconds:

| One block per worker | 64 blocks, `--rebalance off` | 64 blocks | Blocks that those moved |
|---|---|---|---|
| 23.8, 22.9, 23.2 | 25.9, 23.3, 22.5 | 23.9, 23.5, 24.0 | 0, 0, 8 |

So blocks and moves together cost 3% there. The polling client shares the workers' cores in this benchmark, and on the first host the leader named a straggler in the job without blocks too, so those workers were probably not equal. Six jobs on the power-law graph without such a client moved nothing.

On 400,000 nodes, with CPU quotas of 10% and 3.3% on a busy host, the goodput was 72% once a fixed slow worker had been unloaded, and 41% with a changing one. The slow worker was still named with its last block, which then had 6,000 nodes.

## Slow workers as intermediaries

A worker that is certainly 1.3 times slower than the median moves to the end of its group in an all-reduce, so it owns no slice. The groups stay, so few connections are opened. In a relayed round it sends through a gateway, which was cheaper to build than a route without it, and costs two more hops for its own payloads. Neither was timed by itself. [Another route](slowest-machine.md#slow-relays) has since replaced that gateway.

## The leader

In a job whose blocks move, the leader keeps two rules. A slow link is handled as before. A worker that computes slowly is replaced or leaves only if it still delays the steps although its block count no longer changes: for 24 steps with its last block, and for 96 with more. Without that condition, the evidence from before a move would have removed a worker right after the move had helped.

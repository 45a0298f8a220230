# What shortens the slowest machine's step

**Decision:** hubs' parts are summed in the relays, slow workers relay nothing and need no gateway, and a block runs its first pass before it moves. The round is not hidden behind arithmetic. Moves before any step were built, gained nothing on separate machines, and were removed; no block is stolen within a step.

## Problem

On 64 machines, [47 of the main job's 100 s](main-job-tables.md#the-table) were waiting in the passes. Each pass takes 26 ms of CPU time, and its slowest machine 63 to 75 ms. On 254 machines a step had two rounds, because each block sent its part of every hub to all others.

## Method

A discrete-event replay, which is not part of the repository, ran steps on [the recorded speeds](move-policy.md#method) of 64 machines. It has every message of the round and the all-reduce. A message costs each end 0.2 ms and 7 ns per byte of that machine's CPU time, which interrupts its pass, and takes 1 ms and a link of 400 Mbit/s. Those costs are from [the measured routes](relays.md#small-rounds).

| Two hops, ms from the step's start | Forward pass: median, last | Round ends | Backward pass: last | Step |
|---|---|---|---|---|
| [Measured](main-job-tables.md#one-step-on-64-machines), on other machines and without moves | 27, 75 | 92 | 155 | 167 |
| Replayed, with moves | 26, 60 | 76 | 132 | 145 |

## Ranking

Mean steps in ms. Moves are free here, and follow the last 1.5 s at each keyframe. The 256 machines repeat the recording at four offsets.

| Change | 64 machines | 256 machines |
|---|---|---|
| None | 158 | 104 |
| [Summed hubs](#hubs) alone | 152 | 89 |
| [The route without gateways](#slow-relays) alone | 145 | 105 |
| **Both** | **141** | **87** |
| Both, with the hubs in an all-reduce of their own | 144 | |
| Both, and 4 ms of the forward pass follow the send | 137 | |
| Both, and the whole forward pass follows the send | 135 | |
| Both, and half the bytes | 131 | |
| Both, and 8 blocks per worker | 141 | |
| Both, and free moves before every step, by the last 0.3 s | 123 | |
| Both, and passes of 20 ms | 119 | |
| No round at all | 107 | |

**The first plan was to hide the round, and that was a wrong guess.** An earlier replay had given 191 against 157 ms, but it removed the round. A hidden round still takes 17 ms of each machine's CPU time, and one machine is usually slow in both passes, so hiding all of it gains under 5%. The main graph would allow little of that:

| Overlap | Obstacle, by calculation |
|---|---|
| Compute the sent rows first | They read every row of the first layer, and about two thirds of the second's |
| Run the backward pass of subgraphs without remote rows first | A district of 64 nodes has four corridors to random districts, of which 89% carry rows. No subgraph is free of them |
| Let a subgraph wait only for its senders | It has about 114, so five of six subgraphs need any given worker. Every one needs the hubs |
| Run it on a predicted gradient, and correct a sample of the subgraphs | Unbiased, but without a bound on the error |
| A relay forwards what it has, before its last sender | Replayed: 4% slower, because the slow machines get further messages while they compute |

## Hubs

A training node with k contributors had k (k - 1) rows between them. At 256 blocks, seven hubs were a projected 18% of the rows, and at 508 they forced two rounds.

Their parts are now a `ReproducibleSum`, so the bits do not depend on the route. Bruck's route already reaches every worker from every other, and its messages carry the partial sums. If the radices' product exceeds the number of workers, a plain dissemination would count some twice, so a second partial sum has only the valid distances. The rows between a hub's owner and its contributors stay coded, which left the owner's side unchanged.

| Option | Outcome |
|---|---|
| One sum per worker, sent to all | Not built. On 254 workers it has over twice the bytes of all other rows |
| An all-reduce beside the round | It gives back most of the gain on 64 machines. Direct rounds use it, since their workers need not all be neighbors |

A sum is in every message, so a node is summed only above 64 such rows per block. A job of up to 65 blocks therefore has none.

## Slow relays

A slow worker had sent its whole round through a gateway. That [gained 16%](main-job-tables.md#routes-on-254-machines) on 254 machines, whose rounds are small, and had never been timed on 64. There, each of its two further hops takes 8 ms of one link.

| Route, with summed hubs | 64 machines | 256 machines |
|---|---|---|
| Slow workers relay too | 141 | 95 |
| Gateways | 152 | 89 |
| A fast worker takes over a slow one's relaying, in the same grid | 144 | |
| **The fast workers form the grid, and the slow ones join its first and last hop** | **141** | **87** |
| The same, with the slow ones of the last 0.3 s | 138 | |

The last row would change every worker's peers in every step, and was not adopted.

## The first pass of a moved block

A profile of four workers with 312,000 nodes each had 0.53 s of CPU time per worker in the first step, against 0.05 s in the others. Half of it clears new pages, and a fifth gathers the features for their codes. A block paid that on its target's training thread, so each of the main job's moves to a new holder stopped all workers for about 120 ms. The builder's thread now runs one pass against a boundary that returns zeros. Touching the buffers directly would be cheaper, but several are reserved and never written.

The same profile had 2.2% of a step in the loop that added a round's parts, row by row. It is now one call of the kernel that copies rows, with the same digest.

## Moves before any step

The ranking's largest gain needs a block to move within a slow period of a few steps. This replay ran the real `MovePolicy` for 400 steps, on two parts of the recording. It includes the limit of seven blocks per worker, the CPU time of the logs' messages, 8 to 11 steps per load, and 520 KB of caches per move between keyframes.

| Policy | Steps, ms | Loaded blocks | Moves per step |
|---|---|---|---|
| At keyframes, by up to 64 steps | 149, 160 | 147, 158 | 0.9 |
| Forecasts before every step, among the blocks that this has loaded | 137, 143 | 134, 135 | 1.3, 1.6 |
| **And two standbys per worker in advance** | **132, 136** | 153, 156 | 2.0 |
| The same, only at keyframes | Not run, 144 | 172 | 0.9 |

In an earlier version of that replay, one standby per worker gave 135 and three 133, against 132. Loading whatever a forecast asks for gave 137. **Times that were one step older cost 4%,** so a worker's time rode the all-reduce of its own step.

Other recordings have shown [little persistence](main-job-tables.md#one-step-on-64-machines) from step to step, and following noise would only lengthen the targets' steps. So a regression measured the persistence in each job. Its first version compared each step with the estimate that includes a deviation, and found a persistence of that constant bias in workers without any noise.

**On 64 machines it gained nothing, and was removed.** Commit 2342bf9d has it. One job of 1,200 steps switched the forecasts on and off every 40 steps. Its steps took 196 ms with them and 183 without, each with a standard error of 4, and 155 ms both ways without the [stalled steps](#stalls). The slowest worker was busy for 115 against 117 ms. These machines' slowdowns last longer than the recording's: their correlation is 0.6 after one step and still 0.43 after eight, so moves at keyframes follow most of them. The standbys and caches added 1.5 GB to a job.

### Stealing

It was not built. [Its replay](block-moves.md#stealing-within-a-step) had assumed 4 ms for each transfer of a block's rows through their owner. Those are 8,000 rows of 64 bytes each way, which take 10 ms of a link and 3.6 ms of each end's CPU time. The slow owner would thus spend over half of the 13 ms that it saves, and add 20 ms to the round.

## On 64 machines

The main job ran on 64 one-core Zen 5 machines at 400 Mbit/s, with summed hubs and the warm-up, and without the later kernels. The first two rows alternated. Each row's jobs had one digest, and reported 95.6%; no independent pass checked them. The hubs and the warm-up were not timed by themselves.

| Job | `job_seconds` | Median step, ms | Bytes, GB |
|---|---|---|---|
| With moves before any step | 92, 87, 80 | 153, 142, 141 | 28 |
| **As adopted** | 85, 79, 76, 73 | 147, 156, 128, 127 | 26, but 17 in the second, whose route must have been direct |
| The same with gateways for slow workers | 96 | 187 | 28 |
| As adopted, without the cap of the links | 65 | 112 | 27 |
| Release 0.4.1 | 103, 94, 113 | 202, 176, 178 | 48 |

The job of 1,200 steps also changed its route every three steps:

| Route, 370 steps each | Mean step, ms | Median | Stalled steps | Mean of the others |
|---|---|---|---|---|
| Without slow relays | 197 | 143 | 19% | 151 |
| Gateways | 181 | 153 | 8% | 164 |
| Slow workers relay too | 189 | 145 | 17% | 150 |

So the replay predicted the ordinary steps, and **missed the stalls, which reverse the order of the means in that job.**

### Stalls

In 11 to 17% of the relayed steps, 200 to 300 ms pass in which no worker is busy. That is up to 35 ms of the mean step, and such stalls also make up about half of the evaluations' time. The job that sent its 6 KB payloads directly had them in 1% of its steps.

| Guess | Finding |
|---|---|
| A host stops an idle machine | No. All workers together had 25 stops of over 120 ms in 1,200 steps |
| A closed window with packets of 60,000 bytes | Not reproduced on one host, and one worker counted only 87 in several jobs |
| The cap drops packets | It does, but 9% of the steps stalled without it, while a worker had 18 retransmissions, all spurious |
| The machines' tunnel loses packets | Likely. It is TCP itself, with a timeout of 204 ms, and each of its links had a few retransmissions |

With a minimum timeout of 12 ms and acknowledgments within 5 ms, 6 to 7% of 580 steps stalled, probably because a retransmission reveals the loss to the tunnel. That job switched its sockets' options every 3 s, **which spoiled its other variants:** their timeout stayed short after the minimum had been raised, so delayed acknowledgments caused 860 retransmissions per step. One pair of whole jobs, with 20 and 10 ms against the present 60 and 40, then took 85.8 and 86.9 s. That shows no gain, so the timers stay, **and the stalls remain.** Not tried: resending an unacknowledged message through another worker, and a route chosen by the mean time of real steps.

## Outside the steps

Nothing was gained there: those jobs spent 7 to 9 s outside their steps, against a target of 6. An evaluation is 72 ms of CPU time on Zen 5, and 1.25 MB of fp32 rows cost about 35 ms more, so the slowest machine's own work is most of its 270 ms.

| Option | Estimate for the main job | Why not |
|---|---|---|
| Send an evaluation's rows, run the next forward pass, and then wait | 0.8 s | A checkpoint or a survivor's state could lack its metrics |
| Compute only the outputs of the splits' nodes | 0.2 s | The hidden layers, which are three quarters of it, need nearly all rows |
| Evaluate with 16-bit products and rows | 2 s | The metrics would not be those of the weights |
| Build the plans while the features travel | 0.4 s | Both make collective calls. The set-up's CPU time is 35% new pages and a fifth sliced edges |

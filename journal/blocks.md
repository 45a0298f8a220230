# Blocks

## The problem

A job's bits depended on its workers. The partition map fixed the halo and the order of the gradient's sums, so every shrink, resize or rebalance rebuilt the caches and changed the digest. An exact job therefore waited 30 s for a lost worker, and work could not follow a slow machine.

The result now depends on a block map, and workers only run blocks. One block per worker is the old job, on the same code.

## The sum

| Option | Bytes up, down | Rounds | Outcome |
|---|---|---|---|
| fp32 along a fixed tree of the blocks | 4 per subtree, 4 | 1 | Not built. A worker with scattered blocks sends one vector for each |
| int64 with one exponent per tensor, guessed from the last step | 8, 8 | 1, or 2 after a wrong guess | Not built. It keeps state between steps and needs a flag for non-finite values. Adam rescales each element, so an element far below its tensor's largest must keep its digits |
| **Two bins per element** | 8, 4 | 1 | Chosen. No state and no agreed scale |

The all-reduce of the main job's model sends 942 kB per step over 16 workers, 1.5 times the bytes of fp32, with one block per worker as with eight. Its rounds are the same, although a vector of twice the size may take slices sooner.

A partial sum with a single nonzero term holds that value itself. This was needed for the running statistics of captured models, which one block adds to the zeros of the others. It also leaves a job on one worker unchanged.

| Merging one value, on one AVX2 core | ns |
|---|---|
| With branches and 64-bit integers | 9.3 to 10.2 |
| Without branches, in 32-bit lanes | 3.1 to 3.3 |

A table of powers of two instead of `ldexp` took the final rounding from 7 ns to 2 or 3.

## Switching blocks

The first plan gave each block a thread. It was not built, for three reasons. The hang detector and the straggler statistics read the clock of one training thread. Each thread takes its own malloc arena. And a hand-over needs the kernel's scheduler while the pool's threads spin.

Fibers have none of these, and the simulation already had them. A collective call costs 0.7 to 0.9 µs per block, so 16 blocks with 20 calls add 0.3 ms to a step. The first block uses the caller's stack, and makes the worker's transport calls, so a worker with one block has no fiber.

All blocks make the same calls, which reduces scheduling to lockstep. A block yields at a send too. Otherwise the first would compute its interior before the last had sent anything.

## Cost

[The benchmarks](../docs/benchmarks.md#blocks) have the method. The three runs of each, in ms per step, with the earlier kernels that passed over whole blocks:

| Graph | Exchange | 16 blocks | 128 blocks |
|---|---|---|---|
| road-sensor | exact | 152.6, 148.1, 149.6 | 154.1, 166.1, 165.3 |
| | stale | 126.8, 127.5, 130.0 | 126.8, 132.0, 131.3 |
| power-law | exact | 169.5, 170.3, 172.9 | 207.0, 199.9, 199.9 |
| | stale | 159.6, 150.3, 156.5 | 177.3, 178.2, 173.8 |

Exact steps missed their targets of 5% and 15%, with 10% and 17%. The cause on road-sensor was not profiled. With the kernels on subgraphs, on another machine of the same kind:

| Graph | Exchange | 16 blocks | 128 blocks |
|---|---|---|---|
| road-sensor | exact | 154.1, 162.0, 163.7 | 159.6, 156.5, 160.4 |
| | corrected | 161.2, 161.2, 160.4 | 165.3, 162.0, 162.0 |
| | stale | 109.2, 121.2, 124.9 | 121.8, 123.1, 124.9 |
| power-law | exact | 193.0, 194.0, 192.0 | 204.9, 201.9, 206.0 |
| | corrected | 195.9, 191.1, 195.9 | 200.9, 206.0, 202.9 |
| | stale | 148.8, 149.6, 153.4 | 154.9, 162.8, 162.8 |

The medians now meet the targets, but in exact steps mostly because one block per worker took longer. On the power-law graph, a remote row travels once for each block that reads it, which adds 20% to the bytes.

With 16 blocks and automatic threads, the corrected job on road-sensor had one digest on 1, 3, 8 and 16 workers.

## Hundreds of blocks

On the road-sensor graph the halo hardly grows with the blocks, but nearly every pair of blocks shares some rows. So the cost grows with the square of their number. A graph of 1.25 million nodes with 128 blocks has as many rows per pair as the main job with 512. These are user CPU seconds of 48 corrected, mixed steps on 4 workers, from one run each on a busy host:

| Coding | 16 blocks | 64 | 128 |
|---|---|---|---|
| A cache, three vectors and four buffers per frame | 19.5 | | 26.5 |
| One cache per channel, and buffers that pass from the sent frame to the received one | 17.1, 18.1 | 18.7 | 20.7 |

Most of the first row's cost was in `malloc`. The digests are equal. By the profile, a pair now costs about 1.1 µs per step and a block 0.1 ms. One flat buffer per block would save up to half of that, but would copy the large frames of a worker with one block, so it was not built.

At full size, with 64 workers on 32 idle cores, 75 steps and no moves, in three alternating runs:

| Blocks | Median step, ms | CPU seconds of the job | Set-up, s | Boundary MB, relayed | Worker, MiB |
|---|---|---|---|---|---|
| 64 | 328, 336, 338 | 902, 856, 866 | 4.1, 2.5, 2.6 | 3,402 | 420 |
| 256 | 345, 343, 366 | 879, 870, 928 | 2.7, 2.7, 2.9 | 3,909 | 431 |
| 512 | 364, 352, 385 | 937, 911, 982 | 2.9, 2.9, 3.2 | 5,569; 3,143 in one run without relays | 450 |

The first run of 64 blocks touched the host's memory for the first time. **With 256 blocks the step takes 2 to 8% longer, and the bytes miss their target of 5% with 15%. With 512, both miss it.** The further bytes are about 60 per pair and step, of which the frames' headers explain about 7 per round. The rest is probably the output layer's single round, in which every block sends its part of a training hub to every other.

| Other cost | Outcome |
|---|---|
| The hub limit fell with the blocks | [Doubled](hubs.md), so the main job splits no hub |
| A bit per node of the graph, in each block's set-up | Freed before the first exchange, so a worker has one at a time. Pair tasks still keep one per block |
| Checkpoints were striped by one block's size | Striped by the worker's sum |
| An all-reduce before each exchange of the set-up | Two remain, since the sizes are multiples of one another. Not timed |
| A heartbeat repeats a worker's pieces after each stored one | Unchanged. It matters from hundreds of blocks per worker on |
| The placement ignores adjacency | Unchanged. With consecutive blocks, the set-up of 256 blocks sent 1.4% more than that of 64 |

# Kernels

**Partly superseded:** bf16 arithmetic, which [int16](int16.md) replaced, and the passes of GraphSAGE, GCN and GIN, which run on [subgraphs](subgraphs.md).

## Problem

The model's step is most of the main job. A hand-written AVX-512 prototype without halo rows took 298 ns per node and step in bf16, against an estimated limit of 160. The product needs to be faster than that, with halo rows, any width, several layer types and run-time dispatch.

## Method

`model_step` with its defaults: 312,000 owned rows, 117,055 halo rows in shuffled order, 5.66 million edges, 20% training rows, widths 32/32/32/16, dropout 0.1, bf16, one thread. Figures are ns per owned node and step.

- **Zen 5** is a 32-vCPU VM that other builds kept at a load of 10 to 700. Its clock was about 3.4 GHz, and a busy SMT sibling made a step up to 1.6 times slower. Versions ran alternately or side by side, usually 4 or more times each, and a figure is the fastest step unless it says otherwise. Compare only figures in one table row; differences below 3% are noise.
- **Zen 3** is an otherwise idle 32-vCPU VM with AVX2 and no bf16 instructions. Figures are medians of steps, over 3 runs.

No hardware counters were available; profiles are timer samples.

## Roofline

| Per node | Amount | Limit on Zen 5 at 3.46 GHz |
|---|---|---|
| Dense products | 11,300 multiply-adds, 64 per cycle | 51 ns |
| Aggregation | 43 rows, one per cycle | 12 ns |
| Activation, masks, packing, conversion (estimate) | about 45 cycles | 13 ns |
| Sum of the arithmetic | | 76 ns |
| Memory traffic, write-backs included (counted, not measured) | 1,390 bytes | 56 ns at 25 GB/s, if overlapped |

The step takes 135 to 150 ns on Zen 5 (medians of 140 to 230, depending on the neighbors). A partition of 10,000 rows, which stays in the cache, takes 120. The products run within about 10% of their limit. The rest of the gap is in aggregation (about 35 ns, a fifth of it waiting to issue prefetches) and in the short passes between kernels. With 16 busy cores the traffic would exceed the machine's 90 GB/s, so such a host should be bound by memory; that was not measured on Zen 5.

At width 256 the products take 74% of the step and run at the limit, 10,750 cycles. On Zen 3 the limit of the narrow products alone is about 230 ns, of 455.

## Design

These choices were made from counts before any code, so they have no measurement of their own.

- **Small kernels over a tile, not one fused loop per pass.** An extra trip through the level 1 cache costs about 2 cycles per row, and in return every layer type and width uses the same kernels.
- **The output layer runs on the destination side** when few nodes train: aggregate first, for training rows only, and aggregate finished input gradients backward. Its products shrink from about 3,100 to 600 multiply-adds per node. A cost model selects the other order when most nodes train, and a fresh exchange forces it to get narrower rows.
- **Hidden layers derive weight gradients on the source side**, from `[G, A'G]`. That needs `A'G` for every halo row, not only for the eighth that is sent (6 ns). Storing `AH` instead would add 256 bytes of traffic, about 12 ns.
- **Sliced ELLPACK** has one unpredictable branch per 8 rows and 16 independent sums. A row whose degree is far from its neighbors' is spread over the 8 slots instead of padding them.
- **Gradients overwrite activations**, and the sign of zero is the mask.
- **No flush-to-zero mode.** The exchange's codec runs inside the model's passes and must round identically at both ends. Softmax zeroes probabilities below e^-40 instead, which removes the source of subnormal values.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| First version | | 214 |
| Aggregation prefetches, per tile, a list of the rows that the last 8 tiles did not read (every entry where there is no locality) | 214 | 157 |
| Products and aggregation prefetch the next tile's dense rows from a queue | 170 | 153 |
| Convert and interleave 32 bf16 columns per instruction instead of 16 | 161 | 152 |
| Keep the aggregation's sums in registers (GCC zeroed an array of structs through the stack) | 152 | 147 |
| Add bf16 rows with two `vdpbf16ps` instead of shift, mask and two adds | 147 | 143 |
| Prefetch aggregated rows into level 2 instead of level 1 (pass 2 alone) | 32 | 29 |
| Softmax in stages across 16 rows, with a shorter exponential (evaluation) | 135 | 121 |
| Vector argmax instead of `std::max_element` (evaluation) | 121 | 90 |
| Rows wider than a cache line prefetch their next line into level 1 (width 256; aggregation fell from 14% to 8% of the samples, but medians only from 5,732 to 5,683, +-160) | 4,396 | 4,290 |
| Prefetch 384 entries ahead instead of 128 (power-law graph, mean of medians, +-8) | 343 | 330 |
| Tiles of 128 rows instead of 64 (Zen 3) | 578 | 560 |
| AVX2: widen bf16 operands once instead of emulating the dot product (Zen 5) | 441 | 377 |
| AVX2: round computed values with 3 instructions, prefetch once per cache line (Zen 5) | 388 | 375 |
| Vectorize the optimizer (2,708 nodes with 1,433 features; share of the step) | 7.6% | 2.0% |

## What did not help

| Attempt | Result |
|---|---|
| Non-temporal stores of activations, 13% less traffic | Means of medians with 6 processes: 208 to 197 with 128-row tiles, 198 to 200 with 64 (+-4). Zen 3: 560 to 562. Not kept. |
| One `vdpbf16ps`, one mask and one add per row | 145 against 143 |
| Tiles of 32 rows | 151 against 149 |
| Tiles of 64 rows on Zen 5 | 143 against 143; 206 against 210 (+-3) with busy siblings |
| 8 prefetches per block instead of 16 | Pass 1 rose from 16 to 20 |
| Prefetching edge lists from the queue, during products | 152 against 151 |
| Padding 512-byte rows against cache set conflicts | 4,268 against 4,315 at width 256, for 10% more memory |
| Blocks of 12 rows for a 16-column remainder | 381 against 376 at width 48 |
| Level 1 prefetches at width 32: the tile's uncached rows in one burst; every entry, 64 ahead | Aggregation time unchanged; 40% longer |

16-bit column indices were not built. They save 85 bytes of 1,390, but need a copy of each tile's distinct rows, and the larger saving above gained nothing.

## A second round, after the stalls in the network were gone

With [BBR replaced](congestion-control.md), the cores were busy for 80% of a step, so the kernels counted again. The host's other tenants changed a core's speed by up to 1.8 times within a minute, and a partition that fits in the cache slowed down as much as a large one. Versions therefore ran **at the same time on the same core**, on four cores, and thread CPU time was compared. Two copies of one program agreed within 1% on a calm host and within 5% on a busy one.

| Change | Measured with | Result |
|---|---|---|
| Contiguous tiles count as one row in copies and masks, and the mask compares raw bits | `model_step` | 0.97 (0.95 to 0.99) |
| Hash a tile's nodes in a vector loop before the dropout loop | `model_step`, sum of the passes' minima | 0.95 |
| Both together | the trainer, 4 partitions of 1 million nodes | 0.99 (0.98 to 1.01) |
| Mask remote gradients as they are added instead of masking every tile twice; add the cached row inside the drift product; inline the instruction set lookup; index slots by tile. Not timed apart; leaving out the second mask alone gave 0.97 | the trainer, 16 partitions | 0.95 (0.92 to 0.97) |

All are bit-identical to the code before them. These did not help:

| Attempt | Result |
|---|---|
| Prefetch aggregated rows once per slice instead of once per 8 entries | 1.01 |
| A compile-time row stride, which removes a multiplication per entry | 1.00, in the cache and outside it |
| Interleave two source rows and add both with each `vdpbf16ps` | 1.00 and 1.01 |
| No prefetching in the aggregation | 0.97 in the cache, 1.27 outside it |
| Queue the scattered slots' prefetches and issue them during products | 1.03 |
| Read remote gradients in row order instead of wire order (upper bound, with wrong results) | 0.99 |
| Tiles of 64 and of 32 rows | 1.02 and 1.11 |

Leaving out the halo rows' share of the weight gradient gives 0.95, so that is the most that reordering its random reads could gain. It was not built.

On Zen 3 the products take 55% of the step and run at about 85% of their limit, and aggregation took 25%. It visited a row twice, for 16 columns each, which the 32 KiB level 1 cache did not keep. One pass over 32 columns with two slots at a time, and prefetches outside the inner loop, gave these minima over three alternating runs: 534 to 560 before and 493 to 518 after on a busy host, 834 to 999 and 728 to 759 on the power-law graph, but only 409 and 402 on a calm one. Zen 5 is unchanged. Fewer prefetches per product block (8 or 5 lines), none during aggregation, and prefetching the edge lists during products were all within the noise.

**Not built: 16-bit integer products for AVX2.** `vpmaddwd` does twice the multiply-adds of an fp32 FMA, which by count would save 18% of the narrow step and 35% of the wide one. But it needs one scale per tile, so a feature column 10,000 times smaller than its neighbor would silently become zero.

**Not built: computing the first layer's halo rows locally.** A reader could keep `X` and `AX` of its halo rows, compute their first layer exactly, and add their share of that layer's weight gradient. The first exchange point would vanish. By count, that adds 12% to the products of the main job and removes half of the codec and predictor, about 6% of its step, so a stale step gains nothing. It would cut a synchronous step's bytes to a third, so it is the first thing to try for jobs that must run fresh on a slow network; the ratios against synchronous exchange would fall accordingly.

## Precision

The guess was that bf16 pays only with bf16 instructions. On Zen 3 it ties on one core and wins once the cores share the memory bandwidth, so it is automatic from AVX2 on.

| Zen 3, median process | fp32 | bf16 |
|---|---|---|
| 1 process | 472 to 616 | 458 to 498 |
| 16 processes | 570 to 738 | 471 to 536 |
| 32 processes | 891 to 1,070 | 531 to 777 |

On Zen 5, fp32 takes 250 and bf16 135. On a road-sensor graph of 1 million nodes, one worker reached a validation accuracy of 94.25% in fp32 and 94.03% in bf16 (400 steps, one seed, still rising).

A bf16 final evaluation changed about one prediction in 1,000 against the exported weights, so that pass is fp32. Reading the shards again would hold no memory, but was estimated at 2.5% of the main job and needs the dataset to be reachable days after the start. The model instead keeps fp32 features and its edges, frees the bf16 layers, and builds fp32 layers without transposes or a stored first aggregate. That takes 360 ns per node, and raised the peak of the default partition from 195 to 274 MiB.

## Other shapes

Zen 5, bf16, one thread unless stated.

| Shape | Step | Peak memory |
|---|---|---|
| Default; set-up 490 to 650, evaluation 90 to 100 | 135 to 150 | 274 MiB |
| Fresh exchange, every halo gradient | 165 | |
| 2 layers; 4 layers | 68; 288 | |
| 100 features, hidden 48, 47 classes | 500 (376 with 50,000 rows) | 535 MiB |
| Power-law graph without locality | 196 to 304 | |
| 256 features, hidden 256, 62,500 rows | 4,290 | |
| 20,000 rows | | 28 MiB |
| 4.7 million rows, 85 million edges, 256 wide, 6 threads (median) | 1,137, or 5.3 s | 20.1 GiB |

## Against tuned PyTorch

The peer precomputes the first aggregate, transforms the last layer first, aggregates with `embedding_bag`, and runs with jemalloc, huge pages and a METIS row order. Both sides read the same graph, with dropout 0.2 and no halo. Three alternating runs each; medians of steps.

| Zen 5, 100,000 nodes, bf16 | Threads | PyTorch | Halograph | Ratio of the medians |
|---|---|---|---|---|
| road-sensor, 20% training, width 32 | 1 | 655, 998, 1,134 | 174, 192, 227 | 5.2 |
| 20 nearest neighbors, all training, width 32 | 1 | 911, 1,119, 1,154 | 187, 270, 283 | 4.1 |
| road-sensor, width 256 | 1 | 8,175, 8,864, 9,441 | 4,420, 5,113, 5,299 | 1.7 |
| 20 nearest neighbors, width 256 | 1 | 6,934, 7,049, 7,077 | 4,117, 4,153, 4,689 | 1.7 |
| road-sensor, width 32 | 6 | 362, 384, 402 | 46, 47, 49 | 8.2 |
| road-sensor, width 256 | 6 | 3,501, 3,735, 4,127 | 1,064, 1,143, 1,226 | 3.3 |

The load was above 500 during these runs, which may favor dynamic scheduling at 6 threads. Before the prefetch of wide rows, the first four ratios were 5.2, 3.7, 1.35 and 1.35. PyTorch was not timed at 16 threads; Halograph took 40 to 46 there on Zen 3 (1 million nodes, width 32).

## A bug worth remembering

When halo rows began to travel before the ReLU, a halo element that was both dropped and inactive in its stale copy was stored as +0, and its gradient reached the owner without the mask. Exact exchange hides this, because the owner's ReLU is then inactive too, so every comparison with the reference passed. Halo gradients now recompute the dropout mask, and `HaloGradientTest` feeds a halo row that disagrees with its owner.

## The passes of 3-layer GraphSAGE

With `A` the mean over in-neighbors and `'` the transpose:

| Pass | Rows | Computes | Stores |
|---|---|---|---|
| 1 | owned | `H0 = act([X, AX] W0)`; `AX` is computed once per partition map | `H0` |
| 2 | owned | `H1 = act([H0, A H0] W1)` | `H1` |
| 3 | training | logits from `[H1, A H1]`, their gradient `G2`, `dW2`, and `[S, U] = G2 W2'` | `S`, `U` |
| 4 | owned | `G1 = mask(S + A'U)` | `G1`, over `H1` |
| 5 | owned | `D = [G1, A'G1]`, `dW1 += H0'D`, `G0 = mask(D W1')`, `dW0 += [X, AX]'G0` | nothing |

Halo rows are read and activated after passes 1 and 2, and their gradients are computed before passes 4 and 5. Where most nodes train, or a fresh exchange can send narrower rows, the output layer multiplies by its weight before it aggregates. A zero activation is the mask of the backward pass. Remote gradients use one more bit per value, which shows where the ReLU was active.

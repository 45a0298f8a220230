# How far the subgraph kernels are from their limits

## Problem

The [subgraph passes](subgraphs.md) missed their targets, a prototype was a quarter faster, and the main job's passes reached 30% of the multiply-add peak. The guess was that much of a real job's time is outside the kernels: the codec, copies and each block's overhead.

**It is not, and little is left in the narrow kernels.** The changes below gain 2.5% on the main job's model with AVX2 and nothing with AVX-512, where the search for outliers takes it back. They gain up to 15% at width 256 with VNNI, and 18% for GAT.

## Method

- **Zen 5** was overloaded by compilers, and a core's speed changed by 1.5 times within a minute. Versions ran at the same time on one core, and their CPU time was compared. `HALOGRAPH_INSTRUCTION_SET=avx2` gave the AVX2 figures. No hardware counters were available.
- **Zen 3** was an otherwise idle host with 32 virtual cores. `python -m bench.step_shapes` and `python -m bench.other_jobs` ran there, in turn with release 0.4.1, three times each.

## A real job

The main job's settings, for 100 steps on 1.25 million nodes, 4 workers and 16 blocks, on Zen 5 with AVX2, before these changes. Shares are of the samples in the training steps, roughly, since set-up and steps share some functions.

| Part | Share | Its limit |
|---|---|---|
| Forward products | 30% | Four fifths are the inner loop, which runs as fast as it does alone: 21 to 24 ns per 2,048 multiply-adds, where the multipliers alone need 18 |
| Weight gradients | 17% | 84% are the inner loop |
| Aggregation | 17% | 42 entries per node, of three instructions each |
| Input gradients | 9% | Half is the conversion of only 8 words' sums |
| Encoding and conversion | 8% | |
| Dropout masks | 3.5% | 16 hashes per row |
| Loss | 2% | |
| Codec, the output round and their copies | 4% | |
| Scales, packed weights, allocation and the rest | 9% | No function has 1% |

An fp32 evaluation costs about one step, so the main job's 16 add 4%. The codec has 2 to 4% in the deep model and in GAT too.

Side by side, the prototype took 192 ns per node against 215 with AVX2, and 130 against 158 with AVX-512. It has 1.46 instead of 1.52 first-layer rows per node, 11-bit codes whose sums need no widening, features that are rounded to 8 bits once, and scales from the previous step, so it neither rescales nor tests for outliers. All but the first give up precision or a guarantee. Those rows of the table, at 8% for encoding, 9% for scales and a part of the aggregation, cover the difference.

In fp32 the products run at their peak, and take 138 ns of about 360. Skipping the gradient's zeros needs nine vector loads for eight multiply-adds, so it is no faster than a dense product at its peak.

## Changes

| Change | Effect on Zen 5 |
|---|---|
| With VNNI, half of a block's rows use Winograd's inner product. Integer sums are exact, so no bit changes | The loop alone: 9.0 to 6.9 ns per 2,048 multiply-adds, against 7.4 with all rows. Width 256, with the next row: 3,770 to 3,180 ns per node, 4,000 to 3,450, and once only 4,210 to 4,180 |
| One aggregation loop each for means and for gradients; means add 8 unsigned codes in 16 bits; words are widened in three instructions | Their samples fell by 9%. With AVX2, the step fell by 2.5 to 4% |
| fp32 products with up to 32 outputs read their rows in place; one pass finds a gradient's zeros and its column sums | 2 to 3%, together |
| Constants for aggregations of width 64 | fp32 at that width: 1,427 to 1,338 |
| The addend of an aggregation within a subgraph is prefetched | fp32: 1% |
| Attention with one head has constant counts, takes four vectors of columns at once, and sums a row without a matrix product | GAT: 18 to 20% with AVX2, and 16 to 18% with AVX-512, together |
| Cheaper sums across lanes with AVX2; no lock in a thread's own arena; prefetches in the first encoding of the features | Not timed apart |
| [Separate scales for a gradient's outliers](subgraphs.md#hubs) | Costs time: see there |

| What failed | Result |
|---|---|
| Winograd's product in the narrow backward products | Their corrections cost more than it saves: 3% of the step. In the narrow forward product it is level, probably because a busy sibling thread limits instructions, not multiplications |
| Sorting 128 instead of 64 rows by degree | Nothing |
| Non-temporal prefetches of fp32 features | Nothing |
| Fewer repeated sources on a graph of 2,700 nodes | Nothing |
| fp32 subgraphs of 1,024 or 512 instead of 2,048 rows | Width 64: 2% faster, and 4% slower. Width 32: 2% and 8% slower |
| Blocks of 6 by 16 instead of 4 by 16 sums with AVX2, in the loop alone | Up to 4%, but strips have 8 rows |

**Not built:** dropout from 8 random bits per value with a dithered threshold, which by count saves 2% and changes every mask; and reduced formats for programs.

## Captured programs

A captured `GraphSAGE` of the main job's shape used 1.17, 1.19 and 1.15 times the CPU time of the built-in one, both in fp32. Each pair of jobs shared a Zen 5 core with AVX2, for 80 steps on 100,000 road-sensor nodes, and the time includes their set-up.

## Against 0.4.1

CPU ns per node and fresh step on Zen 3, as the fastest of three runs. A busy sibling thread made others up to 1.8 times as long.

| Shape | 0.4.1 | fp32 | `mixed` |
|---|---|---|---|
| The main job's model, 78,000 nodes | 448 | 440 | 254 |
| The same, 310,000 | 433 | 438 | 252 |
| GCN | 351 | 299 | 223 |
| GIN, normalized | 712 | 698 | 560 |
| GAT | 1,548 | 1,303 | |
| Width 16 | 230 | **260** | 160 |
| Width 64 | 1,086 | **1,136** | 633 |
| 5 layers of width 64, normalized, residual | 2,870 | **2,935** | 1,981 |
| Two layers; one | 176; 17 | 172; 18 | 112; 13 |
| Power law with a 30% cut | 968 | **1,048** | 638 |
| Power law without locality | 625 | **733** | 517 |
| Width 256 | 15,500 | 13,100 | 9,290 |
| Width 512 | 36,800 | 26,500 | 28,100 |
| 2,700 nodes | 404 | **454** | 325 |

So `mixed` is 1.75 times as fast on the main job's model (target: 2.1), and fp32 is level (target: 1.25). **At width 512, `mixed` is slower than fp32,** which skips zeros. The step times of whole jobs are in [the design](../docs/design/kernels.md#speed).

Two changes were built for Zen 3, and timed there by their omission, with the same noise:

| Change | Width 32; 256; 512 without it |
|---|---|
| Wide operands of the weight gradient are copied, because their strips conflict in the cache's sets, and its sums are prefetched | 257; 9,930; 29,400, so it gains about 5% |
| `vbroadcastss` instead of `vpbroadcastd`. The guess that the latter takes an arithmetic port was wrong | 257; 9,290; 31,900, so only width 512 may gain |

# Tuning the fp32 step

**Partly superseded:** GraphSAGE, GCN and GIN run on [subgraphs](subgraphs.md).

## Problem

Once most boundary rows no longer traveled, the main job was bound by its kernels: about 55% dense products and 20% aggregation. Every job runs its first 128 steps in fp32, and many run all of them so. Computing the first layer's halo rows had also made that step 3 to 16% slower than release 0.3.0's.

## Method

`model_step --dataset` kept the dataset's row order, whereas a job stores its boundary rows first and its halo rows by phase. It now has a job's order. The old builds got the same change. The profile of a real job on 3 workers then agreed with it; copies and sums for the exchange were under 3% there.

- **Tiny** is one of 16 partitions of road-sensor with 5 million nodes: 309,895 owned rows, 103,369 halo rows, 5.5 million edges, width 32. **Wide** has width 256, and **deep** has 5 layers of width 64 with residual connections and layer normalization.
- The host was a Zen 5 VM at a load of 150 to 700, and AVX2 ran on the same processor. Builds shared one core at the same time, and switches within one build alternated step by step. Figures are ns of CPU time per owned node. Differences below 2% are noise.

## Result

Speed-ups over 0b164fc, the commit before this work, and over release 0.3.0, as ranges of three runs. Release 0.3.0 computes no halo rows, and the exchange that it needs instead is not timed.

| | AVX-512: over 0b164fc | over 0.3.0 | AVX2: over 0b164fc | over 0.3.0 |
|---|---|---|---|---|
| Tiny, fresh | 1.44 to 1.46 | 1.28 to 1.34 | 1.14 to 1.19 | 1.06 to 1.12 |
| Tiny, stale | 1.38 to 1.41 | 1.23 to 1.26 | 1.13 to 1.18 | 1.01 to 1.06 |
| Wide, fresh | 1.28 to 1.37 | 1.15 to 1.23 | 1.29 to 1.44 | 1.23 to 1.28 |
| Deep, fresh | 1.29 to 1.39 | 1.26 to 1.30 | 1.28 to 1.31 | 1.25 to 1.27 |
| Power-law graph, width 32, stale | 1.11 to 1.12 | 0.94 to 1.03 | 1.08 to 1.16 | 0.98 to 1.04 |

A real job of 16 workers on an idle Zen 3 with AVX2 went from 326 to 330 ms per fresh step to 279 to 287.

## Roofline

The core does 109 multiply-adds per ns with AVX-512 and 54.5 with AVX2. It loads as many values, so a gathered value counts as one multiply-add. Two read streams and one non-temporal write stream reach 35 GB/s. The bytes are counted, not measured. The [passes](kernels.md#the-passes-of-3-layer-graphsage) are those of tiny's fresh step, and a share is the larger limit over the time.

| Pass | Multiply-adds | Bytes beyond the cache | AVX-512: ns, share | AVX2: ns, share |
|---|---|---|---|---|
| 1 | 2,730 | 520 | 36, 69% | 63, 79% |
| 2 | 3,120 | 600 | 57, 50% | 86, 67% |
| 3 | 260 | 130 | 13.5, 28% | 16, 30% |
| 4 | 1,180 | 310 | 29, 38% | 41, 52% |
| 5 | 8,070; 5,490 with AVX2, which skips zeros | 780 | 114, 65% | 178, 57% |
| Step | 15,360; 12,780 | 2,340, from about 3,000 | 250, 56% | 385, 61% |

The limits leave out the dropout hash, the softmax, masks and loop exits. In the cache, the dense products already ran at about 90% of their limit, so only fewer products and fewer stalls could help. Aggregation is furthest away, at about 4 cycles per row against 1 or 2. Wide's first pass is at 83 to 85% of its limit.

## Changes, each by itself

| Change | Shape | AVX-512 | AVX2 |
|---|---|---|---|
| Pace one prefetch queue by each kernel's estimated cycles, instead of fixed bursts; queue the aggregation's sources too | Tiny | 423 to 330 | 441 to 420 |
| Interleave the tiles of boundary and interior rows, and those of the halo's phases | Tiny | 254 to 251 | 392 to 392 |
| Multiply only training rows by the output layer's self weight | Tiny, fresh | 820 multiply-adds fewer; not timed apart | |
| Skip zeros in weight gradients | Tiny | not used | 407 to 392 |
| | Wide | 8,820 to 7,660 | 16,380 to 13,230 |
| Skip zeros in the self weight's other two products | Wide | 8,240 to 7,660 | 14,810 to 13,230 |
| ReLU and dropout in the product's registers | Tiny | 255 to 251 | 400 to 392 |
| Non-temporal stores of activations and messages | Tiny | 255 to 251 | 395 to 392 |
| Layer normalization over groups of rows, with its affine map | Deep | 2,220 to 2,020 | 3,170 to 2,920 |
| A residual connection reloads its convolution's gradient instead of storing its own; 506 to 414 MiB | Deep | 1,815 to 1,780 | 2,700 to 2,750 |
| No prefetching for a graph below 1 MiB per matrix | 2,700 nodes, width 16 | 92 to 85 | 146 to 134 |
| A tile with over 768 uncached sources prefetches them inside its kernel | Power-law, width 16 | 193 to 168 | 200 to 176 |
| No packing of operands up to 112 columns | Width 48 | 705 to 664 | 856 to 824 |
| The prefetch rate rises at once and falls by a sixteenth per tile | Tiny, stale | 233 to 228 | 376 to 364 |

Without any queued prefetch, tiny takes 421 instead of 277 with AVX-512.

**Skipping zeros.** After ReLU and dropout 0.1, 37 to 54% of an activation and of its gradient are nonzero throughout training. The kernel walks a bit mask of 64 rows and does 8 multiply-adds with memory operands per set bit, so it is bound by loads and pays one mispredicted exit per mask. A tile above 65% takes the dense product.

**Wrong guesses.** A prototype had gained 1.3x from fused activations and even prefetching together, and fusion was expected to give half of that. It gives 2%. The tile order and the non-temporal stores each remove about a tenth of the counted bytes, but gain at most 2.5% here, even on 1.25 million rows, and no more on Zen 3. Neither host was bound by bandwidth. They stay for hosts that are, where their gain is not measured.

## What did not help

| Attempt | Result |
|---|---|
| Skipping zeros with only 4 vectors per row, in two alternating sums | No gain over the dense product with AVX-512 at width 32 (pass 5: 139 against 130) |
| Masks of 32 rows, which halve the working set | 369 against 353 with AVX2 |
| Prefetching a wide weight gradient's row before its loop | 8,400 against 7,970; 13,290 against 13,430 |
| Prefetching into level 2 instead of level 1 | 5 to 10% slower |
| Twice the prefetch rate | Unchanged with AVX-512, 4% slower with AVX2 |
| Queuing every source of a tile without locality | 10% slower than 0b164fc on the power-law graph with AVX-512 |
| Sorting a tile's prefetch list | Unchanged |
| Tiles of 64 rows | 2 to 4% slower |

**The dataset's row order** instead of boundary rows first gave 3 to 12% before these changes and about 5% after them. It was not adopted: a fresh pass could then send nothing before its last tile, and at 400 Mbit/s its rows need about 94 ns per node in each direction, by count.

Counted but not built:

| Idea | Why not |
|---|---|
| 16-bit column indices into a table per tile | 4% of the bytes, for one more dependent load per edge |
| Computing pass 1's tiles when pass 2 first needs them | Far edges would compute half of them early, and it excludes non-temporal stores |
| Skipping rows outside the receptive field | 3% of the second layer when a fifth of the nodes train. It would matter for graphs with few labels |
| The destination-side output layer in fresh passes, with only the sent sums transformed | 6% of tiny with AVX2, but nearly all of it from the tiles that overlap with the exchange |

## Zen 3

Sixteen copies of tiny's fresh step ran at once on an idle VM with 32 vCPUs. These are their means, from one run each; repetitions differ by about 4%.

| Variant | With it | Without it |
|---|---|---|
| Queued prefetches | 527 | 621 |
| Interleaved tiles; non-temporal stores; fused activations | 527 | 535; 530; 509 |
| Skipping zeros | 527; 450 for one process | 524; 470 |
| Twice the prefetch rate | 567 | 527 |
| Sorting only 32 rows by degree together | 516, 524 | 496, 500 |
| The dataset's row order, with that sorting | 480 | 524 |

A simulated 16 KiB cache had promised much for sorting fewer rows together: 30% instead of 64% of the gathered rows missed it, for 7% more padding. It gained on neither processor and was dropped.

The job's step of 283 ms is 910 ns per node, far above these means. That build limited malloc to one arena, which had slowed another job by 19%. Its partitions are within about 3% of their mean in nodes and edges, and 8% in halo rows. On Zen 5, 86% of such a job's CPU time is the training threads' own code. But a loop of multiply-adds, in 16 processes at once, reached 47 to 51 per ns in half of them and only 29 to 38 in the others, which probably share physical cores. A step waits for its slowest worker, and 450 ns at that ratio are 790.

## Other models

`python -m bench.models.speed_matrix --rounds 1 --peer-steps 1 --values-per-thread 2000000 --precision fp32`, after the change to layer normalization. Cells are wall-clock ns per node and step of **Halograph / release 0.3.0 / PyTorch Geometric** on one thread. They are single runs on the loaded host, and vary by about 20%.

| Model | Instruction set | Width 16 | 48 | 128 | 512 |
|---|---|---|---|---|---|
| `sage` | AVX-512 | 137 / 128 / 4,754 | 479 / 683 / 5,681 | 2,115 / 2,715 / 10,370 | 36,424 / 40,660 / 76,813 |
| `gcn` | AVX-512 | 105 / 117 / 6,715 | 367 / 442 / 5,313 | 1,220 / 1,295 / 10,734 | 21,333 / 18,920 / 61,260 |
| `gin` | AVX-512 | 144 / 211 / 4,947 | 656 / 703 / 7,794 | 2,883 / 3,333 / 19,550 | 37,911 / 55,160 / 142,331 |
| `gat` | AVX-512 | 1,469 / 1,498 / 57,371 | 1,679 / 1,810 / 61,576 | 3,853 / 3,539 / 126,529 | 30,122 / 31,194 / 373,619 |
| `gine` | AVX-512 | 767 / 814 / 19,116 | 1,950 / 1,646 / 59,116 | 4,258 / 6,227 / 185,151 | 62,193 / 73,350 / 750,993 |
| `sage` | AVX2 | 153 / 169 / 4,777 | 707 / 908 / 5,580 | 3,435 / 4,825 / 12,996 | 60,657 / 70,122 / 81,629 |
| `gcn` | AVX2 | 100 / 127 / 6,918 | 513 / 553 / 7,210 | 2,234 / 2,372 / 9,979 | 31,194 / 37,160 / 55,837 |
| `gin` | AVX2 | 208 / 243 / 5,301 | 1,003 / 993 / 7,661 | 4,195 / 5,175 / 20,764 | 72,984 / 98,027 / 141,223 |
| `gat` | AVX2 | 2,003 / 1,803 / 45,372 | 2,370 / 3,013 / 57,774 | 5,149 / 8,490 / 115,438 | 47,240 / 53,263 / 321,338 |
| `gine` | AVX2 | 634 / 680 / 21,477 | 2,455 / 2,810 / 67,223 | 8,925 / 13,382 / 168,752 | 89,590 / 109,425 / 752,662 |

- The lead is smallest at width 512, where both sides are bound by dense products.
- Paired runs of `model_step` on 24 shapes found two real regressions against release 0.3.0, small graphs (0.87) and narrow power-law graphs (0.79), which the table of changes fixes. All shapes are now at 1.00 to 1.55, except GAT with one head, at 0.97 to 1.12.
- For GraphSAGE at widths 16 and 128, multilabel targets took 158 and 1,933, and regression 176 and 1,857. The whitened optimizer added 15 to 32% to Adam's step.
- With 1, 2 and 3 threads, width 32 took 360, 126 and 103, and width 256 took 7,745, 3,629 and 3,682, on cores that other programs shared. More threads were not timed.
- `predict --scores` of 5 million nodes took 9.3 and 10.0 s on 3 cores, against 12.7 and 14.3 s in release 0.3.0. The kernel's zeroing of new pages is 39% of that. `export` took 0.9 s, or 5.2 s with 320 MB of scores.

## The load of a partition

`plan --workers 512` gives a `load_imbalance` of 1.08 for the power-law graph of `bench/local_jobs.py` with 2 million nodes, and 1.05 and 1.07 for its hub graph with 1 and 5 million. A smaller hub graph gives 1.80, because its largest hub has 23,443 edges and is split only from 32,768. The weights of [the load model](partition-maps.md) stay: by count, a computed halo row costs about 0.55 of a node's multiply-adds, and its exchange makes up much of the rest. Training nodes are not in the model, since the shard table does not count them.

## The passes in 0.4.0

- Aggregation uses sliced ELLPACK, 8 rows of similar degree at a time.
- A tile queues the next tile's rows and edges, and every kernel prefetches them at an even rate.
- Boundary rows are stored first. A pass that does not overlap with an exchange interleaves their tiles with the others, so that it reads each source once.
- Activations above 8 MiB per thread are written with non-temporal stores.
- fp32 products skip the zeros of ReLU and dropout if at most 65% of a tile is nonzero and the other operands have at least 64 columns with AVX2, or 128 with AVX-512.

A fresh step of one of the 16 partitions of the main benchmark on one host (`model_step --dataset DATASET --workers 16 --fresh`), on one core of a loaded Zen 5. Cells are nanoseconds per node, and the share of the roofline that this reaches.

| Pass | 1 | 2 | 3 | 4 | 5 | Step |
|---|---|---|---|---|---|---|
| AVX-512 | 36, 69% | 57, 50% | 14, 28% | 29, 38% | 114, 65% | 250, 56% |
| AVX2 | 63, 79% | 86, 67% | 16, 30% | 41, 52% | 178, 57% | 385, 61% |

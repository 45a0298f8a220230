# Passes over cache-resident subgraphs

## Problem

With a cheap exchange, the main job is bound by its step. Release 0.4.1 took tiles of 128 rows through its kernels, but wrote every hidden row to the memory and gathered it again for each edge. Its [int16](int16.md) format applied only to stale steps. The targets for a fresh step were 2.1 times its speed with AVX2 and 2.4 times with AVX-512 in a mixed format, and 1.25 times in fp32. **All three were missed.**

## Method

`model_step --fresh` on the first of 8 partitions of a road-sensor graph with 2.5 million nodes: 313,414 owned and 93,548 halo rows, and the main job's model. Figures are CPU ns per owned node and step.

- **Zen 4** has AVX-512 VNNI and was overloaded by other work. Runs differ by about 15%.
- **Zen 3** has AVX2 and was an otherwise idle VM. A busy sibling thread of the host made a run about 1.5 times as long, so the ranges of three runs are wide.

## Decision

GraphSAGE, GCN and GIN run on [subgraphs](../docs/design/kernels.md#subgraphs) in every precision and exchange mode. Their earlier layers and the int16 kernels were deleted. The other options were a second engine for the main job's model alone, which would have left three implementations of each layer, and the 8-bit products within the tiles, which would have kept the memory traffic.

## Results

| Main job's model | 0.4.1 | fp32 | `int16` | `mixed` | Prototype, fp32 | Prototype, mixed |
|---|---|---|---|---|---|---|
| Zen 4, AVX-512 | 470-498 | 533-573 | | 267-328 | 456 | 183 |
| Zen 4, AVX2 | 500-579 | 643 | | 315-430 | | 256 |
| Zen 3 | 448-658 | 507-751 | 400-663 | 331-539 | | |

| Other shapes, Zen 3 | 0.4.1 | fp32 | `int16` | `mixed` |
|---|---|---|---|---|
| GCN | 456-513 | 539-549 | 298-454 | 259-411 |
| GIN | 554-790 | 610-894 | 583-878 | 574-884 |
| Width 16 | 298-338 | 375-380 | 307-320 | 188-281 |
| Width 256 | 10,100-13,200 | 8,400-12,000 | 10,700-12,100 | 9,100-10,100 |
| 5 layers of width 64, normalized, residual | 2,800-4,100 | 4,700-5,000 | 2,700-3,900 | 2,700-3,400 |
| Power-law graph | 763-1,081 | 973-1,336 | 1,136-1,160 | 803-1,039 |
| 2,700 nodes | 584-615 | 736-770 | 620-681 | 561-575 |
| 0.1% training nodes | 547-726 | 33-47 | 26-42 | 22-38 |

From the fourth row on, the graphs are `model_step`'s synthetic ones. GIN gains nothing on the partition, because most of its subgraphs take the fp32 path for outliers. The power-law graph is bound by its gathers, which are fp32, and its peak memory rose from 396 to 639 MiB. An evaluation takes up to 20% longer than in 0.4.1, and the set-up about twice as long.

## Roofline

A node has 5,900 multiply-adds forward and 8,400 backward. At 3 GHz, Zen 4 does 48 per ns in fp32, 96 in int16 and 192 in int8.

| `mixed`, Zen 4 | Limit | AVX-512 | AVX2 |
|---|---|---|---|
| Forward products | 61 | 80 | 98 |
| Weight gradients | 31 | 41 | 52 |
| Input gradients | 14 | 25 | 34 |
| Aggregation within subgraphs, with its encoding | | 38 | 37 |
| Aggregation of the output layer | | 31 | 33 |
| Encoding and conversion | | 32 | 29 |
| Dropout masks and loss | | 11 | 18 |

The prototype's forward products take 70 ns, its backward ones 64, its two aggregations 33, and its masks and loss 15. The product's remaining 80 ns are:

- **Encoding and conversion, 32 ns.** Each scale comes from the values that it rounds, so rows are stored in fp32 and measured before they are encoded.
- **The output layer's aggregation, 31 ns.** It reads the rows of other subgraphs from the memory, in fp32, and waits for them.
- The forward products' column maxima, and each subgraph's packed weights and error estimate.

In fp32 the products alone need 298 ns, and private sources repeat the first layer for 1.58 rows per owned row instead of 1.30.

## Steps

| Change | Effect |
|---|---|
| First version, with fp32 rows copied into strips | `mixed` 295, fp32 613-643. The copies took 11% |
| fp32 products read their rows in place, and skip zeros | fp32 about 535 |
| Subgraphs of 512, 1,024 and 2,048 rows, Zen 3, `mixed` | 350-372, 332-349 and 324-362, so 1,024 |
| Shared instead of private first-layer rows, fp32 | The same time, and 110 MiB more |
| Skipping zeros up to a density of 0.75 instead of 0.6, and subgraphs of 2,048 rows on large partitions | With AVX-512, side by side with 0.4.1's 425-455: fp32 from about 11% more to 422-464, `mixed` 247-253. With AVX2, beside 450: fp32 506, `mixed` 307-332 |

The tables above precede the last change.

## Overlap

`model_step` has no exchange, so it hid the largest loss. A third of the main job's nodes are boundary nodes, and they are spread evenly. So every subgraph of consecutive nodes had to finish before a round, and had to wait for the next, while 0.4.1 computed its interior rows in that time.

| 64 machines, exact fp32 steps | Median step | 0.4.1 on the same machines |
|---|---|---|
| Subgraphs in the dataset's order, with private sources | 830 ms | 690 ms |
| Boundary rows in subgraphs of their own, with a shared first layer | 616 ms | 631 ms |

The second layout loses the locality that private sources need. On Zen 4 it takes 507-523 ns in fp32 instead of 444, 389-406 in `mixed` instead of 285, and 529 MiB instead of 408; 0.4.1 took 428 ns and 374 MiB. Partitions with at least 131,072 rows and an eighth as many halo rows used it, unless the precision was `int16` or `mixed`.

**It was deleted** once the output layer had [one round](output-rounds.md), which it cannot overlap. Commit 1ce9c438 has it. These are median steps in ms of three alternating exact fp32 jobs, with 2.5 million road-sensor nodes on 16 workers of one Zen 3 host and links of 400 Mbit/s:

| Model | With the layout | Without | Peak MB with; without |
|---|---|---|---|
| The main job's | 249, 220, 235 | 192, 188, 185 | 320; 260 |
| 5 layers, normalized, residual | 557, 595, 557 | 631, 660, 574 | 525; 508 |

So deep exact jobs on slow links lose about a tenth. They are not the default of a large job, and its blocks are mostly too small for the layout. It was not timed on separate machines again.

## Outliers

The first guess was that an estimate of each product's rounding error finds all harmful data. At a limit of 0.2% it missed a frequent sentinel value, whose gradient had an error of 27%. A second test for unbalanced columns still left a median error of 32% per element, because later layers rounded away what the first had kept. So a subgraph that fails either test computes all its later layers in fp32. On the road-sensor graph, GraphSAGE's estimates have a median of 0.013 to 0.025% and a maximum of 0.05%, against a limit of 0.08%.

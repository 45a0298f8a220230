# Passes over cache-resident subgraphs

## Problem

With a cheap exchange, the main job is bound by its step. Release 0.4.1 took tiles of 128 rows through its kernels, but wrote every hidden row to the memory and gathered it again for each edge. Its [int16](int16.md) format applied only to stale steps. The targets for a fresh step were 2.1 times its speed with AVX2 and 2.4 times with AVX-512 in a mixed format, and 1.25 times in fp32. **All three are missed.** With [rows of codes](#rows-of-codes), `mixed` is 2.1 to 2.35 times as fast with AVX-512 and 1.8 times with AVX2, in three runs on 78,000 nodes of a loaded Zen 4.

## Method

`model_step --fresh` on the first of 8 partitions of a road-sensor graph with 2.5 million nodes: 313,414 owned and 93,548 halo rows, and the main job's model. Figures are CPU ns per owned node and step.

- **Zen 4** has AVX-512 VNNI and was overloaded by other work. Runs differ by about 15%.
- **Zen 3** has AVX2 and was an otherwise idle VM. A busy sibling thread of the host made a run about 1.5 times as long, so the ranges of three runs are wide.

## Decision

GraphSAGE, GCN and GIN run on [subgraphs](../docs/design/kernels.md#subgraphs) in every precision and exchange mode. Their earlier layers and the int16 kernels were deleted. The other options were a second engine for the main job's model alone, which would have left three implementations of each layer, and the 8-bit products within the tiles, which would have kept the memory traffic.

## Results of the first version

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

## Its roofline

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

## Rows of codes

The prototype passed integers between its kernels, with one scale per matrix from the previous step. That needs state in checkpoints, and fails on outliers. The alternatives were:

| Scale of a product's output | Verdict |
|---|---|
| Its measured maximum | Needs fp32 rows first; the first version |
| The L1 bound of its weights | Never saturates, but loses 2.7 bits at depth 64 and 4 at depth 512 |
| A sample of rows | A second product, and still needs a fallback |
| **A multiple of the weights' Euclidean norm,** with fp32 outputs after a saturation | Its error is a constant times the one that the inputs' codes cause, at any depth |

In 400 steps on 150,000 road-sensor nodes, the largest output was 2.3 times the norm times the largest input. A factor of 4 raised the median element's error on correlated features from 0.51 to 0.75%, above TF32's 0.68. With 3 it is 0.48.

A gradient's codes are rounded with dither, because the shares of a mean can be far below one code. They have the steps of the rows that they are added to, so most of their sums need only 16-bit additions.

These figures are CPU ns per node on a loaded Zen 4, for the first of 4 partitions of 1.25 million road-sensor nodes. Each pair of versions shared one core at the same time, since separate runs differ by 30%. Each row is one such run.

| Change to `mixed` | AVX-512 | AVX2 |
|---|---|---|
| Rows of codes, and one kernel for encoding and conversion | 218 to 200 | 271 to 260 |
| Those, with the four below | 219 to 180 | 275 to 226 |
| Half of the features prefetched during the second layer's backward pass, and the rest during the first's | 177 to 170 | None |
| Subgraphs of 2,048 instead of 1,024 rows, on 78,000 nodes | 202 to 192 | 264 to 257 |
| Indices stored times 8, sums without copies, and encoding loops with fewer tests; three runs on 78,000 nodes | 0 to 1% | 2 to 3% |
| Subgraphs of 4,096 | None | None |
| The prototype | 136 | 171 |

The four changes were timed together. By their kernels' shares of two profiles with AVX-512:

| Change | Gain |
|---|---|
| Each subgraph sums its sources for the output layer: 0.33 messages per node instead of 1 | About 25 ns, less 4 for the new sums |
| Constant widths in the narrowest products, and a prefetcher without indices | Input gradients 20 to 14, which also lost the burst of feature prefetches |
| 16-bit sums of gradients | Not separable from the new sums |
| Dropout masks with one node per lane | 1 ns, and 2 with AVX2 |

| Other changes | Effect |
|---|---|
| Scattered sources prefetched from the innermost loop, 8 KiB ahead | The power-law graph, AVX2: 817 to 741 |
| fp32 products with packed inputs, blocks of 6 rows and even prefetching | AVX2: from 6% slower than 0.4.1 to level. Without inline assembly, GCC spilled the sums and nothing was gained |
| Layer normalization's derivative in prefetched tiles | 5 layers: 4% |
| Only unbalanced columns keep later layers in fp32 | GIN: 556 to 518 |
| `int16` gradients of 13 instead of 12 bits, in sums of 32 rows | Median errors up to 15% lower; its time was not measured |

| What failed | Result |
|---|---|
| Other block shapes for the AVX2 int16 product, and Winograd's inner product | 25 to 27 ns per 2,048 multiply-adds with all of them. `vpmaddwd` alone takes 17, and 21 with its additions |
| Prefetching the weights at width 256 | Under 1% |
| Private sources at 256 features | The same time and 21% less memory, but evaluations take 14% longer |
| Copying the inputs of the sparse fp32 weight gradient | Nothing |

### Against 0.4.1

Zen 3 with AVX2, as medians of five alternating runs. Five or six processes of 0.4.1 ran at once, and twice as many of the new version.

| Shape | 0.4.1 | fp32 | `mixed` |
|---|---|---|---|
| The main job's model, 310,000 nodes | 463 | 498 | 286 |
| The same, 78,000 | 475 | 503 | 284 |
| The same, 20,000 | 480 | 508 | 307 |
| GCN | 370 | 339 | 229 |
| GIN, normalized | 714 | 797 | 692 |
| Width 16 | 236 | 292 | 169 |
| Width 256, 256 features | 16,600 | 13,500 | 10,800 |
| 5 layers of width 64, normalized, residual | 2,940 | 3,240 | 2,220 |
| Power-law graph | 789 | 856 | 643 |
| One layer | 21 | 32 | 22 |
| 2,700 nodes | 358 | 510 | 322 |

So `mixed` is 1.6 times as fast there, and **fp32 is slower than 0.4.1 on most shapes.** With AVX2, the products alone take 146 of the 230 ns on Zen 4, and run at the rate of the isolated loop above. The prototype has fewer first-layer rows, 11-bit sums without widening, static 8-bit features and no tests for outliers.

Since that table, a small graph keeps its saved rows in the cache and transposes its gradients with vectors, which gained 2 to 4% on Zen 4. It is still a fifth slower than 0.4.1 there. Shared instead of private sources would gain up to 8% more. They were not adopted, because small tests would then no longer run the layout of large jobs.

Sources of at most 2 MiB that are each read 16 times or more are not prefetched, and only the smallest graphs keep their saved rows in the cache. Together, those gained 4 to 9% on Tolokers. In fp32 with AVX2, that graph's step is still 7 to 16% slower than in 0.4.1, and Amazon Computers' 11%. Cora's is 1.3 to 1.9 times as fast.

## Plateaus

Two jobs on `plateau-after-start` had ended 3.5 points behind fp32 in `int16`, and 17 in `mixed`. This is the step at which the loss falls below 0.35, less that of fp32, in 12 seeds of width 32 on one worker:

| Job | Median | Range |
|---|---|---|
| fp32 with a 0.1% larger learning rate | -1 | -54 to 18 |
| `int16` | 1 | -26 to 204 |
| `mixed` | 5 | -22 to 223 |

Both maxima are one seed, which finds the parity either at step 115 or near 320. fp32 with a 1% larger rate misses the early end too. On the seven seeds with a long plateau, `mixed` is 14 steps of 340 later, with a standard error of 10. So any perturbation moves the end, and no bias was found, though one of a few percent is not excluded.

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

## Set-up and memory

The aim was to halve the set-up's CPU time. **It fell by about a quarter.** These are CPU ms outside the SIMD kernels and the operating system, for an exact job of one step on a million road-sensor nodes and four workers, from three alternating profiles on a loaded Zen 4:

| 0.4.1 | e1e57592 | dd257083 |
|---|---|---|
| 1,000, 970, 1,150 | 2,030, 2,020, 2,080 | 1,540, 1,650, 1,180 |

A counting sort, one loop per slice and a list of prefetches without branches halved the time of `SlicedEdges`, from 855 to 438 ms for one partition of 313,000 nodes, although that now has two more matrices. No remaining function has over a fifth. Clearing new pages takes as long as all of them, and follows the peak memory.

Peaks, `plan`'s predictions and reservations in MB, for jobs of four steps with an evaluation and a checkpoint. The new ones are corrected and mixed, and those of 0.4.1 have its defaults, unless they are exact.

| Job | Peak | Predicted | Reserved before; now | 0.4.1: peak; reserved |
|---|---|---|---|---|
| road-sensor, 1 million nodes, 4 workers | 334 | 337 | 821; 741 | 353; 592 |
| The same, exact | 342 | 367 | 736; 655 | 352; 504 |
| The same graph, GCN | 379 | 425 | 917; 809 | 405; 694 |
| power-law, 400,000, 2 workers | 387 | 309 | 650; 598 | 319; 459 |
| The same, 5 layers of width 64 | 1,047 | 951 | 1,649; 1,614 | 808; 1,260 |
| hubs, 400,000, 4 workers | 505 | 429 | 787; 814 | 435; 802 |

A block of edges without locality no longer has a list of prefetches, which lowered the bound from 8 to 6 bytes per edge, and the last row's peak from 538. **A reservation is still 1.5 to 2.2 times the peak.** Admission reads no edges or labels, so it allows for four things at once: shared instead of private sources, a second copy of the edges for omitted rows, all training nodes in one partition, and subgraphs that fall back to fp32. `plan` assumes private sources, and so predicts up to a fifth too little without locality.

## Outliers

The first guess was that an estimate of each product's rounding error finds all harmful data. At a limit of 0.2% it missed a frequent sentinel value, whose gradient had an error of 27%. A second test for unbalanced columns still left a median error of 32% per element, because later layers rounded away what the first had kept. So a subgraph that fails the second test computes all its later layers in fp32. After the first test, those layers' own tests suffice. On the road-sensor graph, GraphSAGE's estimates have a median of 0.013 to 0.025% and a maximum of 0.05%, against a limit of 0.08%.

Neither test sees a row of zeros, whose rounding error a layer normalization multiplies by 316. The normalization now checks each row's deviation, and repeats the product in fp32. The check omits its epsilon, since a later normalization undoes that.

## Hubs

Graphs with hubs had larger errors in `mixed` than the docs stated. A hub's gradient is the sum of many rows' shares, so it set the 8-bit scales of its whole subgraph, and left the other rows less than one code. This is the error of the worst weight matrix against fp32, in percent of its norm, at steps 0, 20, 40 and 60 of the main job's model:

| Graph | Common scales | Outlier strips apart |
|---|---|---|
| Power law with a 30% cut, 64,000 nodes | 5.9, 8.4, 12.0, 10.2 | 4.0, 6.0, 8.2, 7.8 |
| `hubs`, 100,000 nodes | 5.5, 5.2, 8.1, 4.6 | 2.7, 5.0, 6.9, 2.9 |
| The same, GIN | 2.6, 3.2, 10.5, 8.5 | 1.3, 2.7, 10.5, 8.0 |
| road-sensor, 78,000 nodes | 3.4, 4.4, 7.1, 8.0 | 3.4, 4.3, 7.2, 8.5 |

`int16` stayed within 1.3% throughout. Up to one strip in 16 now keeps the common scales, and the others get their own, if that halves them. Both groups take the same kernels, so the noise stays unbiased. A sample of 16 strips decides whether all are measured. In 300 steps on road-sensor, 12% of the products were measured and 4% were divided; on the power-law graph, 29% and 23%, and its step takes 2 to 4% longer despite [other gains](kernel-limits.md).

| Tried | Result |
|---|---|
| Heavy rows in fp32, by count | Needs a gather of the saved strips and a scatter into codes |
| A strip is an outlier if any column exceeds 6 times its mean | At width 256, rarely active units divided most products: 17% slower |
| The other strips' own maxima, without a lower limit | GIN's error rose to 36%. A column whose scale shrinks most multiplies the rounding of its weights, which have the largest column's steps |
| Measuring all strips whenever the sample's median is small | 4% of a road-sensor step |

**No bound relative to the gradient's norm can hold.** The noise follows the nodes' terms, and their sum shrinks as training converges, which is why the last two rows rise. GIN's error there has no outlier strip behind it, and its cause was not isolated.

# int16 as the only reduced format

**Superseded** by [subgraphs](subgraphs.md).

## Problem

Once the exchange is cheap, dense products are about 55% of the main job and aggregation 20%. Release 0.3.0 had two reduced formats, and neither could be a default. int8 left its own format in most jobs, because its gradient's error passed 25%. bf16 had 5 to 10% error that nothing checked, and gained nothing without AVX-512 BF16. Together they needed stochastic and complementary roundings, a scale predictor, a periodic check and two fallbacks.

Commit 0b164fc has both formats; 4e9a6a70, whose parent ae7a46a3 is the last with them, deletes them. [int8.md](int8.md) and [kernels.md](kernels.md) describe them.

## Method

Times are `model_step`'s median CPU nanoseconds per node on a heavily loaded Zen 5. Alternating runs differed by up to 20%, so the compared programs shared one core at the same time. Two equal programs then agreed within 1%, but a ratio to 0.3.0 still moved by 5% with the load. AVX2 ran on the same processor. *Tiny* is one of 16 partitions of road-sensor with 5 million nodes and width 32, and *wide* one of 16 with 1 million and width 256. The baseline has the kernels of 0b164fc, which are 0.3.0's, and the row order of a job.

## Formats

| Speed-up over 0.3.0's fp32: AVX-512, AVX2 | Tuned fp32 | bf16 | int16 |
|---|---|---|---|
| Tiny | 1.21, 1.04 | 2.04, 1.00 | **1.54, 1.18** (other runs up to 1.60, 1.21) |
| Wide | 1.37, 1.38 | | **1.89, 1.50** |
| Synthetic power-law graph, width 32 | 1.12, 1.11 | 1.65 to 2.19, 1.21 | 1.47, 1.31 |
| Prepared power-law graph | 1.24, 1.09 | | 1.63, 1.23 |
| Prepared graph with hubs | 1.22, 1.09 | | 1.54, 1.27 |
| GCN, tiny | 1.15, 0.98 | | 1.31, 1.05 |
| 5 layers, hidden 64 | 1.13, 1.19 | | 1.44, 1.32 |
| 2 layers | 1.49, 1.19 | | 1.71, 1.26 |
| 80% training nodes | 1.27, 1.08 | | 1.47, 1.18 |
| 32 features, hidden 16 | 1.28, 1.20 | | 1.07, 0.98 |
| 20 features, hidden 48 | 1.22, 1.13 | | 1.46, 1.32 |
| 128 features, hidden 64 | 1.31, 1.12 | | 1.64, 1.34 |
| 50 features, hidden 100 | 1.17, 1.16 | | 1.61, 1.38 |
| 128 features, hidden 512 | 1.53, 1.43 | | 1.66, 1.61 |

The first two rows are medians of three runs, and the others single runs. The targets were 1.7 and 1.25 for tiny, which are **missed**, and 1.8 and 1.35 for wide.

- **bf16** is 1.28 to 1.37 times as fast as int16 on tiny with AVX-512, and slower with AVX2. It would run in two thirds of a default job's steps, so by calculation the job gains under 1.2x, at several times the error. It is deleted.
- **Up to hidden 16**, an fp32 row is one cache line and the conversions cost more than the products save. `auto` keeps fp32 there.
- **With many more features than hidden units**, most features are converted at each use. With 256 features and hidden 32, int16 takes 4 to 9% longer than tuned fp32; with 100 and 32, or 512 and 64, it takes 4 to 8% less.

## Roofline

A loop of the product instructions alone, on the same core at the same time, reached 205 to 215 multiply-adds per ns with AVX-512 VNNI and 92 with AVX2, which needs a separate addition. An aggregated entry takes 6 vector operations per 32 columns with AVX-512 and 12 with AVX2, of which the core runs 13.4 per ns. The roofline adds these two times, and counts conversions, dropout, the loss and memory as free.

| Pass | Multiply-adds per node: tiny, wide | Entries | Tiny: AVX-512, AVX2 | Wide: AVX-512, AVX2 |
|---|---|---|---|---|
| Hidden layers, forward | 4,780; 303,700 | 17.6 | 30 of 60 ns; 68 of 115 | 1,544 of 1,849; 3,427 of 4,128 |
| Output layer | 615; 4,900 | 3.5 | 4.4 of 20; 9.8 of 29 | 36 of 153; 78 of 247 |
| Backward | 7,510; 476,200 | 21.1 | 44 of 98; 101 of 175 | 2,398 of 3,584; 5,327 of 7,310 |

In a profile of tiny with AVX-512, of 241 ns, the products took 90 (bf16: 93), aggregation 63 (41), activations, masks and transposition 25 (32), quantization 29 and prefetching 15 beside what other kernels inline. The profile is flat, and a graph that fits in the cache is only 12% faster per node.

## Tuning

| Change | Tiny: AVX-512, AVX2 | Kept |
|---|---|---|
| Constant strides in narrow products. GCC had spilled an address for every broadcast | +2%, -2%, within the noise of that run | Yes, as it removes loads |
| One prefetch loop for a row and its scale, scales in huge pages, and no second quantization of a stored gradient (timed together) | About +10% on both | Yes |
| One scale for the features and their aggregate | 0%; wide +3%, +1% | Yes, as its cache of tiles fits any width |
| Half as many calls of the prefetch queue | +1%, +1% | Yes |
| Non-temporal stores of activations | 0%, 0% | Yes, as they save reads of memory |
| Tiles of 256 rows; of 64 | +2%, +2%; -11%, -7% | No: the power-law graph lost 5% with AVX-512 |
| Decoding the upper code of a word without its mask, as an upper bound | +1%, +1% | No: it biases signed rows |
| Converting uncached features in batches of 16 rows | -4 to +8% on four other shapes | Yes, as it saves scratch memory |

**The scale's cache line.** Reading all scales from a small table bounds the gain of storing a scale inside its row: nothing on tiny, and 1.32x with AVX-512 and 1.10x with AVX2 on the synthetic power-law graph. That is the gap to bf16 there, and it **remains**. 32 codes fill the line, so the scale would take their lowest bits. An inactive unit would then not be exactly zero, unless every product masked its rows first. Prefetching the rows in the kernel, with or without the non-temporal hint, changed the step by under 3%.

## Gradient error

Cells are percent against float64: the error of the norm / the median element's error, of the worst weight matrix, as medians over 9 sets of weights from steps 25 to 400 of fp32 training. The graph is synthetic, with 20,000 nodes, a hub in each direction, width 32 and 16 classes. `tests/model/int16_accuracy_test.cc` prints the table with those constants. TF32 rounds the operands of every dense product to 11 bits.

| Data | TF32 | int16 |
|---|---|---|
| Normal features | 1.94 / 1.47 | 1.32 / 0.44 |
| Edge weights exp(z/2) | 2.29 / 1.53 | 1.01 / 0.36 |
| Edge weights exp(3z) | 2.44 / 2.15 | 1.34 / 0.72 |
| A count beside small columns | 0.16 / 0.18 | 0.04 / 0.05 |
| Three values of 999,999 | 0.60 / 1.37 | 0.17 / 0.54 |
| A value times 1,000 on 1% of the nodes | 1.12 / 1.05 | 0.29 / 0.31 |
| 9,999 on 3% of the nodes | 1.64 / 1.60 | 0.44 / 0.37 |
| 50 on 3%, beside small columns | 1.26 / 1.40 | 0.43 / 0.52 |
| 999 in 3% of 16 columns (first layer in fp32) | 0.17 / 0.11 | 0.02 / 0.02 |
| -99,999 on 40% of the nodes (first layer in fp32) | 1.02 / 0.40 | 0.06 / 0.03 |
| Standardized columns exp(2z) | 2.10 / 1.16 | 0.71 / 0.33 |
| Rows times exp(2z) | 3.86 / 1.17 | 0.52 / 0.16 |
| Uncentered, 5 ± 0.5 | 2.59 / 1.83 | 0.11 / 0.11 |
| Correlation 0.999 | 1.89 / 1.33 | 0.99 / 0.66 |
| Indicators, 0.1 to 50% ones | 2.03 / 0.86 | 0.76 / 0.12 |
| Eight standardized indicators with 2% ones | 2.48 / 1.16 | 1.11 / 0.24 |
| A probability that is mostly near 0 | 2.18 / 1.51 | 1.30 / 0.60 |
| 24 constant columns | 2.18 / 1.61 | 0.70 / 0.33 |
| Targets exp(2.5z) | 0.81 / 0.39 | 0.11 / 0.11 |
| Width 256, 10,000 nodes, 5 sets to step 100: normal | 1.66 / 0.23 | 1.50 / 0.13 |
| The same: 1% large values | 0.56 / 0.35 | 0.20 / 0.20 |
| The same: a count | 1.43 / 0.45 | 0.10 / 0.07 |

A few ReLUs that change their sign decide the error of the norm. With the second version below, the last row had 1.54, and over 19 sets it ranged from 0.06 to 4.1% in int16 and from 0.17 to 19% in TF32. So the test, which has 3,000 nodes, compares the median element, and only bounds the norm.

Of 16 further kinds on 3,000 nodes, three had **more** error than TF32: eight constant columns of 2,021.3 (0.38 / 0.28 against 0.25 / 0.21), columns from 1e-4 to 1e3 in size (0.74 / 0.07 against 0.23 / 0.23), and subnormal columns, whose own gradients are lost.

**Column scales** took three versions.

1. A column was divided by its range: the 63/64 quantile of its deviations, capped over all columns. With 999 in 3% of 16 columns that gave 0.22 / 0.41, worse than TF32. Rows without a large value were rounded as coarsely as the weights of the large columns.
2. The geometric mean of the range and the median nonzero deviation gave 0.05 / 0.06 there, and passed on all 15 kinds of that time. It was a **wrong fix**. In the aggregate of a mostly constant column, that median is fp32 noise, so the column took the whole range of its rows. One standardized indicator gave 15% error, and a sentinel on 40% of the nodes still 29% in the median element. Bounding the scale below by 1/4 to 1/16 of the range fixed only the former.
3. The scale is the range again, and a sample estimates each row's error relative to floating point. If over 1/64 of the rows exceed 4 times that, the partition's first layer stays in fp32. The estimate is 0.4 to 1.4 on 17 kinds above and on the benchmark graphs, and 71 and 1,834 on the two marked ones.

**Hidden units of different magnitudes.** Rescaling the units of both hidden layers, and undoing that in the next layer, gave:

| Largest over smallest factor | 1 | 3 | 10 | 20 | 100 |
|---|---|---|---|---|---|
| Amplification that the weights predict | 1.0 | 1.2 | 2.4 | 3.9 | 13.6 |
| Error of the norm: TF32, int16 | 1.9, 0.9 | 1.7, 1.0 | 1.7, 1.1 | 1.6, 1.1 | 1.7, **2.1** |

A step above an amplification of 4 runs in fp32. That needs no state or message, since all partitions have the weights. Eight trained models, with both optimizers, weight decay, a rate of 0.1, layer normalization and five layers, ended at 0.58 to 1.05. A scale per hidden column was not built: it would cost every conversion an operation, for weights that training did not produce.

## Only stale steps

The first version let `--precision int16` round fresh steps too. On the 5-layer GCN of `tests/accuracy/test_rounding_sensitivity.py`, which stays synchronous, 16 seeds then ended -2.6 to +1.8 points from fp32, with a mean of +0.1 and three below -1. No bias, but that training amplifies any rounding. So no value rounds a fresh step. The cost is that a synchronous or one-worker job that asked for bf16 runs in fp32.

## Memory

A second format beside the first would add half of the activations and features. Instead the int16 rows take the second half of each fp32 matrix, where they end at its row of zeros, and the features' codes take the first halves. An evaluation overwrites those codes, so the next step converts the features again.

On 1 million nodes with 4 workers, 180 steps and 32 wire bits, a worker's peak was 495 MB in 0.3.0, 406 MB with `fp32` and 416 MB with `auto`. Validation accuracy was 92.46, 92.45 and 92.44%.

The first layer's gradient sums share their memory too: with a second set per chunk, a job with 4,096 features and 64 threads exceeded its reservation. Its weights still have int16 and fp32 copies, so with hidden 512 on only 4,000 nodes the peak is 657 MiB against 647 in 0.3.0. With 512 heavy-tailed features, the outliers raise it from 262 to 268 MiB, against 259.

## The format and its speed in 0.4.0

| Values | Scale |
|---|---|
| Activations and their gradients | One per row. A positive activation has at least code 1, so the ReLU mask is kept |
| Weights | One per output |
| The output gradient in a weight gradient's product | One per tile and column |
| Features and their aggregate | Centered and scaled by column, then one per row. Outliers, at most about 1/32 of the values, stay in a sparse fp32 matrix |

Aggregation, layer normalization, sparse features, linear residuals, the linear head and the loss compute in fp32.

- **No state.** Each pass finds its scales from its own values, so checkpoints hold none, and recovery is bit-identical across a change of the format.
- **Memory.** The int16 activations and features occupy the memory of the fp32 activations, and stale steps release the rest. A shallow model needs about 2% more than in fp32, and a deep one less. Features that do not fit are converted at each use.
- **Units of very different magnitudes** would share a scale. A step whose weights would amplify the rounding error over 4 times, as imported ones can, runs in fp32. So does the first layer of a partition whose features would, such as a column with a frequent sentinel of -99,999.
- **Range.** A row with a norm above 1.8e19 counts as non-finite.

On 19 kinds of data, the gradient of trained weights differs from float64 by 0.02 to 1.5% of its norm, each time less than with TF32 products (0.16 to 3.9%).

A step in int16 of one of 16 partitions (`model_step --dataset DATASET --workers 16 --precision auto`), on one core of a loaded Zen 5. A pass has its nanoseconds per node, and the share of its arithmetic roofline that this reaches. Speed-ups are medians of three runs in which the programs shared the core.

| Width, instruction set | Hidden layers, forward | Output layer | Backward | Over fp32 | Over 0.3.0's fp32 |
|---|---|---|---|---|---|
| 32, AVX-512 | 60, 50% | 20, 22% | 98, 45% | 1.3 | 1.54 |
| 32, AVX2 | 115, 59% | 29, 34% | 175, 58% | 1.1 | 1.18 |
| 256, AVX-512 | 1,849, 84% | 153, 24% | 3,584, 67% | 1.4 | 1.89 |
| 256, AVX2 | 4,128, 83% | 247, 32% | 7,310, 73% | 1.1 | 1.50 |

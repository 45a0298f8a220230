# The corrected exchange

## The problem

The original design refreshes cached rows in the background, a step late. Such a row is biased, and the bias does not shrink with the graph: it was 50, 37 and 33% of the weight gradient on 20,000, 200,000 and 2 million nodes of `far-signal`. So [the guard](accuracy-policy.md) denied cached rows to all but 110 of the matrix's 1,287 jobs, and the others sent fp32 rows.

## The decision

`--exchange corrected` keeps the cached rows and their age bound, and corrects them **within the step**. That departs from the background refresh, because no scheme without waits was safe. The refresh remains as `--exchange background`. With dropout, nearly every embedding is corrected in every step, and its cache only shortens the correction.

`auto` [selects it for large jobs](default-modes.md).

## Options

These are final gaps in points from a simulation of the exchange, with hidden 32 and mostly one seed. Bits are per value and step.

| Scheme | Bits | Gaps on `far-signal` with dropout 0.3 | Elsewhere |
|---|---|---|---|
| Background refresh with drift regression, no guard | 1.0 | -27.8 on 200,000 nodes | 16 of 24 runs over a point behind |
| No wait; every row extrapolated | 32 | -7.7 on 200,000 nodes | Safe only with dropout masks held for 32 steps, which cost the reference up to 7 points |
| One phase per step, within the step | 1.0 | -12.6 on 200,000 nodes | |
| Rows sampled at 1/8, amplified | 1.5 | -6.3 on 200,000 nodes | |
| Dithered 2-bit residuals | 2.3 | +2.1 on 20,000 nodes | No error bound; -7.8 to +20.5 with a weak signal |
| Stateless 4-bit rows | 4.5 | +0.3 on 20,000 nodes | -17.5 with a weak signal |
| Stateless 8-bit rows | 8.5 | -0.4 on 20,000 nodes | +2.2 with a weak signal |
| **Sampled, dithered corrections with an error bound** | 0.9 to 4.1 | -0.1 on 200,000 nodes | 1 of 46 runs over a point behind, and 4 of 38 controls |
| The same forward, and background gradients | 1.8 | -11.9 on 20,000 nodes | |

Unbiased is not enough. With a weak signal, a tolerance of 0.1 for embeddings lost 6.6 points, and 0.03 nothing. Gradients lost nothing at 0.3, because the backward pass is linear in them.

## In the trainer

These single pairs of runs are all in fp32, with hidden 32. `far-signal` has 200,000 nodes and 75% cut edges, and `road-sensor` 200,000 nodes on 16 partitions, or 50,000 on 8 for links. Bytes are those of boundary rows, against `--staleness 0`.

| Job | Steps | Reference | Final gap | Bits per value: embeddings, gradients | Fewer bytes |
|---|---|---|---|---|---|
| The main job's model on `road-sensor` | 400 | 95.4 | -0.06 | 5.2, 3.2 | 7.6x |
| The same, whitened | 100 | 96.8 | +0.04 | 5.8, 2.5 | 7.7x |
| GraphSAGE with dropout 0.3 on `far-signal` | 400 | 75.1 | -0.16 | 6.7, 3.8 | 6.1x |
| 6 residual, normalized layers with dropout 0.1 on `far-signal` | 200 | 68.6 | +0.07 | 7.0, 2.5 | 6.7x |
| GAT on `far-signal` | 200 | 31.9 | +0.26 | 2.9, 1.2 | 15x |
| A captured GraphSAGE with maxima and dropout 0.1 on `road-sensor` | 100 | 39.9 | -0.80 | 5.9, 2.5 | 7.6x |
| Link prediction on `road-sensor`, three seeds | 100 | 74.3, 81.6, 82.3 | **-1.94**, -0.40, +0.90 | 4.0 to 4.7, 3.4 | 7.9 to 8.8x |
| The first of those seeds | 400 | 85.1 | +2.46 | 3.8, 3.4 | 8.9x |

The measured errors were 0.021 to 0.022 for embeddings and 0.13 to 0.22 for gradients. GAT, the captured model and the short link predictions were far from converged. Where the link prediction missed, both controls were 0.3 behind, and `--row-tolerance 0.003` was 0.2 behind.

The simulation had sent single rows before their activation and dropout. The trainer's rows come after both, and are partial sums where those are fewer. The least saving is therefore that of a high dropout.

### Stateless partial sums

Partial sums include the dropout masks, so a cache might gain nothing there. A keyframe is a stateless code with the same error bound, which makes it the comparison. These are bits per value of embeddings and gradients for the main job's model on 200,000 nodes, over 160 steps:

| Code | Dropout 0.1 | No dropout |
|---|---|---|
| Stateless 8-bit sums with a one-byte scale, by calculation | 8.5, 8.5 | 8.5, 8.5 |
| Keyframes | 7.1, 4.8 | 7.2, 4.9 |
| Other steps | 5.3, 2.6 | 3.1, 1.3 |
| All steps | 5.5, 2.8 | 3.6, 1.7 |

Stateless 8-bit sums would save a factor of 3.8, bounded stateless ones 5.4, and corrections 7.7. So partial sums use the caches too. No job was trained with 8-bit sums.

### What differs from the simulated codec

| Change | Why |
|---|---|
| bf16 caches | They halve the memory and the checkpoints. The residual is relative to the rounded cache, so rounding adds no bias. |
| One symbol byte per row, instead of a bitmap and 12 bits | The bits follow from the peak, so they need not travel. It is 5 bits less for a sent row, and 7 more for a cached one. |
| The scale omits outliers | One row of 1e9 in a sample of 256 would loosen every other row's bound by six orders of magnitude. |
| Rows of zeros have their own symbol | A program returns the gradients of rows that no training node reads. They now cost 8 bits and get no noise. |
| Column means travel only where they repay their 16 bits | A frame between two small blocks can have 6 rows. |
| No forced correction at the age S | A keyframe comes first. |

Two properties of programs were easy to miss. The derivative of a maximum over out-edges compares the returned maxima for equality, so those rounds stay exact. And a recomputing schedule fetches the same halo twice, which would have drawn other corrections; it now keeps the first rows.

### Speed

`exchange_corrections` codes 736,000 values per round, with every eighth round a keyframe. These are medians of three runs on one core of an idle AMD EPYC, in ns per row. Limiting it to AVX2 changed nothing, so that host probably has no AVX-512.

| Width | Rows per frame | Bits per value | Encode, first version | Encode | Decode |
|---|---|---|---|---|---|
| 1 | 46,000 | 15.7 | 35 | 29 | 14 |
| 16 | 46,000 | 5.2 | 32 | 23 | 12 |
| 32 | 23,000 | 5.1 | 52 | 42 | 19 |
| 32, gradients that hardly move | 23,000 | 1.1 | 30 | 22 | 13 |
| 32 | 100 | 5.1 | 54 | 43 | 21 |
| 32 | 6 | 5.3 | 91 | 84 | 58 |
| 256 | 2,875 | 5.3 | 384 | 319 | 111 |
| 512 | 1,437 | 5.3 | 802 | 658 | 210 |

The second version chooses the symbols and hashes of a vector of rows at once, and rounds by adding a constant, because Highway's conversion to integers saturates in four further instructions. The aim was well below the prototype's 23 to 49 ns at width 32, and the encoder misses it. That prototype used AVX-512, packed no headers and measured no error. The main job's two rounds of 23,000 rows of width 16 take 1.6 ms of a worker's step, so tuning stopped here.

The sender stages a round's rows in fp32, because the scale must be known before the first row is coded. A scale from the previous step would save that copy, but a keyframe would then depend on earlier state.

## Not tried

- Codes with a number of levels that is no power of two. The measured errors are about 70% of their bounds, so they would save half a bit.
- A bitmap for the zeros that ReLU and dropout leave in a row.
- Denoised rows, or drift prediction, as the cache's predictor.
- A scale per column. A column far below the channel's scale can drown in the others' bound.

# Forecasting

A job trains on windows of a series that it reads from hashed blocks, and runs its program once per window. The [guide](../docs/guide/forecasting.md) describes the result.

## The problem

Forecasting sensor readings is the main work on a road graph, and 0.4.1 has no time axis. The only workaround was a copy of the graph for each window, which exceeds the node limit at 8 windows of 300 million nodes. With sensors on 1% of those, a year of five-minute readings is 1.26 TB, so neither `prepare` nor a worker can hold the series.

## Storage

A worker needs 24 steps of its own shards, at a random time. The options were compared by arithmetic, for 65,000 shards, a year and chunks of 8 steps. Only the last was built.

| Option | Cost |
|---|---|
| A table with the hash of every block, as for the other files | 850 million hashes, 6.8 GB, which grow with the series |
| A table of hashes at the head of each chunk, whose own hash is in the manifest | Each worker reads and hashes 520 KB per chunk. With 1,000 workers that is 5 times its readings |
| A plain hash after each block | Nothing, but a block of another time, shard or dataset would pass |
| **A hash after each block, seeded by the chunk's key and the shard** | 105 KB of keys per year in memory |

The key is the hash of the whole chunk, so the writer holds one chunk. A chunk therefore has at most 4 million values, or a single step. A window of 24 steps reads 31 on average with chunks of 8, and 39 with chunks of 16. The format stores the length.

In the first design, the key covered only the readings in the input's order. Two datasets with the same readings and different shards would then have shared entries of the HTTP cache, whose blocks could pass the check with other sensors in them. It now covers the blocks as they are stored.

Appending starts a new file and links the old ones. Other derived datasets copy their files, so that a write to one cannot damage both, but a copy of terabytes per week is no option. `nodes.bin` is never rewritten: the words of any earlier labels are declared unused.

A table may be in any order, and one sorted by sensor is common. It is sorted in runs of 2 MiB that are merged twice, once for the time grid and once for the readings. The interval is the most frequent gap. The greatest common divisor was rejected, because one time that is a second late would make the series 300 times as long without an error.

| Peak memory on Los-loop, 2,016 steps of 207 sensors | Once | Repeated 100 times |
|---|---|---|
| `prepare` of arrays | 26.1 MB | 25.9 MB |
| `prepare` of a wide CSV file, with a key per reading and 4 blocks of text in flight | 57.2 MB | 86.7 MB |
| The same with a key per row and 2 blocks, measured only together | 57.2 MB | 57.7 MB |
| A worker, of two | 32.5 MB | 32.4 MB |

These are single runs. Variants of a clean table found one silent misread: a spreadsheet's serial dates were taken as Unix seconds. They are refused, as are the digits of dates.

## Training

The loop over a batch's windows is inside the model, so the trainer, the checkpoints and the recovery did not change. The passes add up unscaled losses, and one more reduction per step counts the observed targets. That could ride the gradient's all-reduce, but it is one of at least 2 rounds per layer and window.

The window is a program input of its own, and not more columns of the features. So whatever depends only on the static features is still computed once, and a pass writes only the rows of sensors.

The numerical core sees a `SeriesReader`, to which it announces the windows of this step and the next. The worker's reader has a thread per block, which stays 1 MiB or one window ahead. A wait for it is subject to the timeouts of loading shards, and ends when the generation does.

The errors of each step of the horizon were first part of every final record. A horizon of 48 could have exceeded the 16 KiB that a restored summary may have, so only the result has them.

Setting the staleness of a forecasting job to 0 once the dataset is known made a repeated `train` command differ from its own run, which is compared before the input is read. No test of forecasting resumed that way. The property test over all kinds of jobs now does.

## Accuracy

`bench/models/forecast_accuracy.py` on Los-loop (Zhao et al., arXiv 1811.05320), with unweighted edges, batches of 16 and 2,000 steps. Each figure is the mean of three seeds, at the best validation step unless stated. The PyTorch figures are from an earlier, separate implementation of the captured model, with its own seeds.

| MAE / RMSE | PyTorch | Captured | Captured, last step | Built in, last step |
|---|---|---|---|---|
| Last value | 4.41 / 8.42 | 4.408 / 8.418 | 4.408 / 8.418 | 4.408 / 8.418 |
| No edges | 4.02 / 7.97 | 4.039 / 7.971 | 4.075 / 8.109 | 4.058 / 8.086 |
| Window only | 3.89 / 7.64 | 3.914 / 7.684 | 3.946 / 7.782 | 3.908 / 7.733 |
| With the time of day | 3.74 / 7.30 | 3.751 / 7.306 | 3.769 / 7.415 | 3.756 / 7.390 |
| The same, horizon 3 | RMSE 4.99 | 2.730 / 5.059 | 2.735 / 5.068 | 2.750 / 5.072 |

With horizon 12, the captured model is within 0.7% of PyTorch, and with horizon 3 within 1.4%. The built-in model was not measured at its best step.

The last two columns are from the script's first version, which was 0.4 to 1.9% worse than PyTorch throughout. It assumed that early stopping makes a job return its best model, which holds only for the whitened optimizer, and so scored step 2,000. From the same weights and on the same windows, PyTorch has the same loss within 1e-7 at step 10 and within 0.2% at the last one. Its mean for the row "Window only" is then 3.903 / 7.630 at the best step, and 3.937 / 7.752 at the last.

On noise whose test period has a deviation of 9.984, the RMSE is 9.986.

## Speed

[Benchmarks](../docs/benchmarks.md#forecasting) has the step times. Reading and verifying takes 1.6 ns per reading. In a profile of 250,000 nodes, standardizing the window took another 1.5% of the samples and the loss 1.5%, and matrix products and aggregations 49%. The estimate of `plan` assumes 3 ns per reading for all of it. On 2 workers it gave the measured bytes per step, and 356 MB for a measured 313 MB.

What stands between this and the limit, none of it tried:

- Every pass computes all rows, although the loss reaches only the sensors' neighborhoods.
- Programs compute in fp32, and not on the subgraphs of the other built-in models.
- Each window has its own rounds. On many machines, a batch of 16 therefore waits 16 times as often as one pass over 16 windows would, which needs 16 times the memory.

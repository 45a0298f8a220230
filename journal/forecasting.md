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
| `prepare` of arrays | 24.7 MiB | 24.9 MiB |
| `prepare` of a wide CSV file, with a key per reading and 4 blocks of text in flight | 57.2 MB | 86.7 MB |
| The same with a key per row and 2 blocks, measured only together | 59.4 MiB | 62.0 MiB |
| A worker, of two, with a map of all test windows, and all of them announced | 31.8 MiB | 37.0 MiB |
| The same with a sorted list, of which the next few are announced | 31.6 MiB | 32.5 MiB |

These are single runs. Variants of a clean table found one silent misread: a spreadsheet's serial dates were taken as Unix seconds. They are refused, as are the digits of dates.

## Training

The loop over a batch's windows is inside the model, so the trainer, the checkpoints and the recovery did not change. The passes add up unscaled losses, and one more reduction per step counts the observed targets. That could ride the gradient's all-reduce, but it is one of at least 2 rounds per layer and window.

The window is a program input of its own, and not more columns of the features. So whatever depends only on the static features is still computed once, and a pass writes only the rows of sensors.

The numerical core sees a `SeriesReader`, to which it announces the windows of this step and the next. The worker's reader has a thread per block, which stays 8 MiB or one window ahead. A wait for it is subject to the timeouts of loading shards, and ends when the generation does.

The errors of each step of the horizon were first part of every final record. A horizon of 48 could have exceeded the 16 KiB that a restored summary may have, so only the result has them.

Setting the staleness of a forecasting job to 0 once the dataset is known made a repeated `train` command differ from its own run, which is compared before the input is read. No test of forecasting resumed that way. The property test over all kinds of jobs now does.

## Batch normalization

The first version normalized each window by its own statistics. If all sensors rise and fall together, that removes their common level in training but not in evaluations, and the test error was 3.4 times PyTorch's. It was then refused for a batch of over one window.

| Option | Result |
|---|---|
| Make every sum over the nodes span the batch | Wrong for instance and graph normalization and for linear attention, which PyTorch computes per sample |
| Repeat each window's pass up to each sum, with the memory of one window | Not built. Graph WaveNet has 8 layers with two sums in each direction, so a step would take about 16 times as long |
| **An operator for the sum over the windows, which then all run together** | The memory of a batch, as in PyTorch, and no further round |

An instance normalization reaches the tracer as the same ATen operator, so the capture looks at the Python function. Evaluations never have the operator: a later window's readings would reach an earlier forecast.

## Accuracy

`bench/models/forecast_accuracy.py` on Los-loop (Zhao et al., arXiv 1811.05320), with unweighted edges, batches of 16 and 2,000 steps. Each figure is the mean of three seeds, at the best validation step unless stated. The PyTorch figures are from an earlier, separate implementation of the captured model, with its own seeds.

| MAE / RMSE | PyTorch | Captured | Built in | Captured, last step |
|---|---|---|---|---|
| Last value | 4.41 / 8.42 | 4.408 / 8.418 | 4.408 / 8.418 | |
| No edges | 4.02 / 7.97 | 4.039 / 7.971 | 4.033 / 7.976 | 4.075 / 8.109 |
| Window only | 3.89 / 7.64 | 3.914 / 7.684 | 3.917 / 7.621 | 3.946 / 7.782 |
| With the time of day | 3.74 / 7.30 | 3.751 / 7.306 | 3.767 / 7.375 | 3.769 / 7.415 |
| The same, horizon 3 | RMSE 4.99 | 2.730 / 5.059 | 2.731 / 5.049 | 2.735 / 5.068 |
| With node embeddings | 3.56 / 6.96 | 3.562 / 6.988 | | |
| The same with a mask and 25% missing | 3.75 / 7.24 | 3.736 / 7.276 | | |

With horizon 12, both models are at most 1.1% worse than PyTorch, and with horizon 3 at most 1.4%.

The last column is from the script's first version, which was 0.4 to 1.9% worse than PyTorch throughout. It assumed that early stopping makes a job return its best model, which holds only for the whitened optimizer, and so scored step 2,000. From the same weights and on the same windows, PyTorch has the same loss within 1e-7 at step 10 and within 0.2% at the last one. Its mean for the row "Window only" is then 3.903 / 7.630 at the best step, and 3.937 / 7.752 at the last.

The first 8 losses of tsl's models on Los-loop, with 3 workers and batches of 2, differ from PyTorch's by at most 2.7e-7 for DCRNN, 2.0e-7 for GRU and GCN, and 4.0e-6 for Graph WaveNet without its learned adjacency. That covers sensors on all nodes and on every twentieth. With batches of 4 and the statistics of the whole batch, they differ by 1.1e-7, 1.1e-7 and 2.8e-6.

With `--exchange corrected` on 4 workers, the test MAE was within 0.4% of the exact job's in six pairs of runs, for 16% of the bytes. Those were three seeds each of Los-loop with 500 steps and of a generated graph of 8,000 nodes with 300.

On noise whose test period has a deviation of 9.984, the RMSE is 9.986.

## Speed

[Benchmarks](../docs/benchmarks.md#forecasting) has the step times. On one core of a busy machine with AVX-512, three alternating runs gave 0.97 to 1.09 s against PyTorch Geometric's 4.2 to 5.2 s, and 1.6 to 2.8% for reading. Reading and verifying takes 1.6 ns per reading. In a profile of 250,000 nodes, standardizing the window took another 1.5% of the samples and the loss 1.5%, and matrix products and aggregations 49%. With the defaults of a large job, three later alternating runs on a heavily loaded Zen 5 gave 0.32 to 0.35 CPU seconds against 3.7 to 4.5, and 2.5 to 5.1% for reading. The estimate of `plan` assumes 3 ns per reading for all of it. On 2 workers it gave the measured bytes per step, and 356 MB for a measured 313 MB.

The other figures here are CPU seconds per step on a busy machine, as ranges of three alternating runs.

### Only the rows that the sensors need

| 1 million nodes, one window, one thread | All rows | Needed rows |
|---|---|---|
| 312,500 sensors, within one hop of nearly all nodes | 0.99 to 1.11 | 0.90 to 1.09 |
| 8,740 sensors | 1.01 to 1.14 | 0.046 to 0.075 |

The first row should gain 15% by its multiply-adds, which is within that noise.

| Option | Result |
|---|---|
| Skip the tiles that have no needed row | Not built. With sensors on 1% of the nodes at random, half of all tiles have one |
| Drop the nodes beyond the last layer's reach | Not built. Every layer would still run on all the others, and the set-up needs the whole graph for its degrees |
| Order the rows by their distance from the sensors, and give each value a range | Chosen |

The compiler's graph gives each value a depth: the lower of how far its readers need it, and how far it can be nonzero. The second bounds the gradients. Distances ignore the edges' direction, so that a model that also sends against the edges has limits. The boundary rows get descending distances and the interior rows ascending ones, which keeps each depth one range and the boundary first. Exchanges carry only the slots within their depth.

Rows outside a value's range are zeroed, not left as they are. A tile at the end of a range would otherwise multiply a zero gradient by an old infinity, and the result could depend on earlier passes. The first version passed its random models, but failed an older test: the set-up's exchange knew only the original row numbers, and none of those models read a static value of a neighbor.

### Windows that share their rounds

A batch of 16 had 16 times the rounds of one window. Now each stage runs for several windows, which have their own copies of all values, and one round carries the rows of all. The digests of exact jobs did not change.

| 4 workers on one host, batches of 16 | One window per round | Shared rounds | Peak memory of a worker |
|---|---|---|---|
| Los-loop, built-in model | 0.064 to 0.070 | 0.031 to 0.037 | 29 and 31 MiB |
| Los-loop, DCRNN | 2.4 to 3.0 | 0.82 to 0.96 | 43 and 145 MiB |
| 32,000 nodes, built-in model | 1.05 to 1.19 | 1.08 to 1.18 | 48 and 126 MiB |

The copies get 128 MiB, so a large partition still runs one window at a time. Merging the count of the targets into the gradient's all-reduce would save one collective of about 50, and was not built.

### What stands between this and the limit

- Programs compute in fp32, and not on the subgraphs of the other built-in models. Matrix products take 36% of a step with 312,500 sensors, aggregations 18% and element-wise functions 14%.
- With few sensors on a large partition, the buffers still have all rows. So the memory does not fall, and the windows, now short, do not share their rounds.

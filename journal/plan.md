# What `plan` predicts from

## Problem

The step time came from constants for one Zen 5 core, and was 0.42 to 0.58 of the measured one on another processor.
Traffic omitted relaying (0.38 to 0.54 above 100 workers), memory was 1.29 at 1,000 workers, and checkpoints lacked
the predictors and the results. Every change to a kernel made the constants older.

## Step time

| Option | Consequence |
|---|---|
| Constants per processor | No table covers the users' machines, nor a graph's locality |
| Timing the kernels in isolation | Omits the codec, the predictor, and the memory bandwidth that busy cores share |
| One partition that exchanges rows with its own mirror image | Needs the internals of the halo's set-up, so it would be a second copy of them |
| **A small job of real trainers in one process** | Runs exactly the code of a job, for every model and setting |

The job has up to 16 copies of one sample, on as many threads, over the in-memory transport. From a dataset, the
sample is consecutive shards of the partition with the median load, so it has the real degrees, locality, halo, training
share and feature sparsity. The formula remains, but only to scale from the sample to each partition, and the leader
still uses it to rank partitions. A second sample of a quarter of the size separates the time that does not grow with
the partition, such as the predictors' regressions.

It counts the threads' processor time, not the wall time. At a load of 600, `plan` took 59 s instead of about 1.5, and
still predicted 2.6 s per step for a real-size partition.

Two constants remain. 6 ns per byte is the network thread's time for a checkpoint's replica under TLS; it is too
high for loopback, which shows only on a 3,000-node graph. 0.85 is the efficiency of a worker's threads.

It cannot know that other machines are slower than the one it runs on, that workers will share cores, or that the guard
will choose fresh exchange.

## Traffic, memory and checkpoints

Relaying calls the function that chooses the route in a job, with the mean number of neighbors: counted from a dataset,
or assumed from groups of five halo rows with random owners.

The memory formula follows the arrays, as the largest of three moments: set-up, an evaluation while a snapshot is
held, and the final pass. It had assumed that a partition sends as many rows as it reads, which is wrong for the owner
of a hub, and a training share of 0.3. Both are now counted. The bytes per edge and per index were read from the
mappings of a running worker, and the process's own 24 MiB from the 3,000-node job.

[The benchmarks of 0.2.0](benchmarks-0.2.0.md#the-accuracy-of-plan) have the ratios. No constant was adjusted after those
runs. With 16 threads
per worker on a host at a load of 400, the real-size step was 0.71, and with the workers' cores shared the others were
0.47 to 0.83: processor time is the right measure only for a job that has its cores.

## Memory with many workers

On 920 machines the largest worker took about 106 MB. `plan` gave 0.49 of that from sizes, and 0.70 to 0.82 of the
largest worker from a dataset at about 1,000. Two terms were missing, and neither showed on loopback with a dataset.

**Connections.** A TLS connection has two record buffers of 81 KiB, OpenSSL's own buffers and its session; a loopback
connection has one buffer of 16 KiB. The same job ran both ways in one network namespace: a million nodes, hidden 32,
24 steps with checkpoints, once each on a loaded host.

| Workers | Median worker on loopback | With TLS | Predicted before |
|---|---|---|---|
| 8 | 149.9 MiB | 152.5 MiB | 156.6 MiB |
| 48 | 50.1 MiB | 59.1 MiB | 49.0 MiB |

That gave 24 and 192 KiB per connection. The number of connections comes from the functions that choose the routes:
every other worker up to about 100 workers, and about 110 with relaying, however many neighbors there are. A term per
neighbor would have been seven times too large at 920 workers.

**The hub.** From sizes, every partition was the mean one. The owner of the road-sensor graph's largest hub has 55,000
halo rows at 20 million nodes, against a mean of 7,600 at 920 workers. `--max-degree` now puts such a node in one partition.

The check used 160 workers with TLS and relaying, on the same graph plus a hub of 55,000 neighbors. No constant was
adjusted afterwards.

| Worker | Measured | Predicted | Without connections |
|---|---|---|---|
| The hub's | 97.2 MiB | 97.9 MiB | 82.7 MiB |
| Median | 42.5 MiB | 48.9 MiB | 33.7 MiB |

From sizes, the 920-machine job now gets 109 MB, and the 64-machine job 434 MB against the measured 472 to 489. Neither
ran again. The leader's estimate for placement omits connections, because it counts no neighbors.

## After the exact savings

Fresh passes now send the fewer of the sources and the destinations for each pair of partitions, so their traffic
follows from no total of halo rows. On road-sensor at 64 workers, training nodes read 64% of the halo rows, and 20% travel
as sums.

| Option | Consequence |
|---|---|
| A formula from the halo, the cut and the training share | It sees neither skewed pairs nor clustered labels. With all training nodes in two of eight partitions, the mean share predicted 0.63 of the memory |
| Reading every split | The split is stored with the features, which are 13 times the edges' bytes at full size |
| **Counting pairs in the existing pass over the edges** | One more bit per node and thread. The split is read up to 4 GiB of features, and drawn at random above |

Admission has only the halo sample. It reserves for the worst case: both condensed matrices, no saved rows, a third
copy of the frames, and all training nodes in one partition. Without the last, the clustered job reserved 0.70 of its
peak. The price at full size is a reservation of 1.4 times the prediction; a training count in the shard table would
remove part of it.

Memory is now summed layer by layer. Three terms were not obvious from the arrays, and were fitted to peaks without a heap profile:

| Term | Predicted over measured without it |
|---|---|
| The frames of the halo's features, which the heap seems to retain | 0.89, on a power-law graph |
| The lists of cut edges while they are condensed | 0.65, at degree 300 and hidden 16 |
| The predictors' memory in the final pass | 0.84, in bf16 with 200 classes |

The runs were 60 jobs on loopback, once each with one thread per worker and peaks of 0.1 to 2.6 GB: road-sensor,
power-law and random graphs, 1% to 95% training nodes, 1 to 5 layers, and every layer type and precision. The
constants were fitted to 56 of them. The four largest ran afterwards, and gave 0.99 to 1.10.

| Predicted over measured | Range |
|---|---|
| Memory | 0.92 to 1.10, and 1.17 for GCN on a random graph of degree 300 |
| Reserved memory | At least 1.06 |

## What the estimates assume

`plan` counts the rows that each pair of partitions exchanges. The split is stored with the features, so above 4 GiB
of features it assumes that training nodes are spread at random.

For the step time, `plan` runs the real trainer on a sample of one partition, for one or two seconds on up to 16
cores and 2.5 GiB. Run it on a machine like the workers'. With `--skip-timing`, or for a model too large for
that, it assumes an AMD Zen 5 core, and `is_step_time_calibrated` is false. The times are those of stale steps; add `--staleness 0` for those of fresh ones.

A hub that is not split and exceeds a worker's share bounds `load_imbalance` from below. A load is 24 per node, 1 per edge and 24 per halo row.

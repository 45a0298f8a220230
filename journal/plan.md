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

[docs/benchmarks.md](../docs/benchmarks.md#the-accuracy-of-plan) has the ratios. No constant was adjusted after those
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

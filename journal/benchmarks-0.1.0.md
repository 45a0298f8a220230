# The benchmarks of 0.1.0

**Superseded** by [the current benchmarks](../docs/benchmarks.md).

Every job here ran in lockstep and in bf16 or fp32. [Benchmarks](../docs/benchmarks.md) has the current figures.

## One host

Two 32-core AMD EPYC virtual machines were used, both on hosts with other tenants: a Zen 3 with AVX2 only, and a Zen 5 with AVX-512 BF16, whose kernels are about three times faster. Accuracies come from a forward pass in SciPy over the exported weights.

### The main job in network namespaces

```sh
bench/main_job.sh                  # 5 million nodes, 16 workers, 400 Mbit/s
bench/main_job.sh --link-mbit 0    # uncapped
bench/main_job.sh --nodes 1000000 --features 256 --hidden 256   # the wide variant
```

Figures are the median and range of three alternating runs of 400 steps, unless a row says otherwise. The otherwise idle Zen 3 ran commit 239685d. The Zen 5 ran 8a2541c on 20 cores and, where there are six runs, 2a2aed9 on 28 too, while its other cores were busy. Both gave the same weights.

| Zen 3 | `job_seconds` | Median step | p99 step | Bytes sent | Validation accuracy |
|---|---|---|---|---|---|
| Default, six runs | 107.1 (93.4 to 111.6) | 260 ms (219 to 265) | 314 ms | 9.1 GB | 93.90% |
| `--guard off` | 108.3 (100.3 to 109.1) | 258 ms (248 to 259) | 312 ms | 9.1 GB | 93.90% |
| `--staleness 0 --wire-bits 4 --precision bf16` | 138.6 (137.4 to 139.9) | 338 ms (333 to 340) | 377 ms | 37.3 GB | 94.13% |
| `--staleness 0 --precision fp32` | 458.6 (458.0 to 462.7) | 1,122 ms (1,122 to 1,133) | 1,168 ms | 254.5 GB | 94.11% |
| The same partitions' kernels alone | | 220 ms (143 to 234) | | | |
| Default, at the tag `baseline` | 147.8 (144.1 to 149.2) | 350 ms (347 to 357) | 504 ms | 9.7 GB | |

The generator of `baseline` gives the same edges but easier labels, so only its time is comparable.

| Zen 5 | `job_seconds` | Median step | p99 step | Bytes sent | Validation accuracy |
|---|---|---|---|---|---|
| Default, six runs | 54.6 (51.5 to 63.4) | 120 ms (112 to 141) | 173 ms | 9.1 GB | 93.89% |
| `--staleness 0 --wire-bits 4 --precision bf16` | 82.8 (81.5 to 83.0) | 191 ms (188 to 193) | 274 ms | 37.3 GB | 94.15% |
| The same partitions' kernels alone, six runs | | 97 ms (89 to 111) | | | |
| PyTorch with Gloo, bf16, pipelined by one step, six runs | 199.5 (198.5 to 202.8) | 463 ms (461 to 467) | | 113 GB | **88.31%** |
| The same, synchronous, one run | 288.4 | 699 ms | | 113 GB | 93.59% |

Each ratio is between runs that alternated with each other.

| Measure | Target | Zen 3 | Zen 5 |
|---|---|---|---|
| Against `baseline` | | 1.41x | |
| Against synchronous fp32 | 7x | **4.2x** | |
| Against fresh 4-bit exchange | 1.3x | **1.28x** | 1.60x |
| The same, uncapped, over 80 steps at commit 16dde82 | never slower | 1.18x | |
| Against PyTorch with Gloo, pipelined | 4x | | **3.7x** (3.2 to 3.9) |
| Against the synchronous peer, which passes the accuracy check | | | 5.2x |
| Stale step against the kernels alone | at most 1.2x | 1.14x (0.99 to 1.76) | **1.23x** (1.02 to 1.52) |
| Step time, p99 against median | at most 1.5x | 1.16 to 1.32x | 1.45x (1.25 to **1.63**) |
| Cost of the guard | at most 8% | less than the runs differ | |
| Cost of periodic checkpoints, at commit 16dde82 | at most 3% | 2.3%, less than the runs differ | **3.4%**, one run |

The roofline of a step is its kernels: on Zen 3 the dense products are 55% of them and run at 85% of the processor's limit. Even a step of kernels alone would be only 5.1 times faster than the synchronous one there. On Zen 5, dense products and aggregation at their limits would take about half of the kernels' time. Other tenants make the same work take 60 ms on one of its cores and 105 ms on another, and the slowest worker of a step is idle for only about 5 ms. The rest of the default job on Zen 3 is 2.9 s of evaluations, 1.1 s of loading and set-up, 1.1 s for the exact final pass and 0.6 s for the last checkpoint, whose 27 MB per worker need 0.54 s on the link.

### Many workers

```sh
python -m bench.local_jobs workers-32 workers-1000
```

This is the main job on 20 million nodes, through `halograph train`, once each on the Zen 5. Host memory includes sockets and every process.

| Workers | `job_seconds` | Median step | Host memory | Largest worker | Validation accuracy |
|---|---|---|---|---|---|
| 32 | 109.5 | 247 ms | 19.4 GiB | 749 MiB | 93.86% |
| 1,000 | 161.6 | 348 ms | 36.4 GiB | 73 MiB | 93.80% |

1,000 workers take 1.48 times as long as 32 (target: 1.5), fit in 64 GiB, and end 0.28 points below the synchronous job on real machines. Starting them, exporting and stopping them adds 33 s.

### Other inputs

```sh
python -m bench.local_jobs 2-layers 3-layers 4-layers power-law odd-widths wide tiny --steps 60
```

One run each, on 16 cores of the Zen 5.

| Input | Nodes | Workers | Median step | Per node and worker | Largest worker |
|---|---|---|---|---|---|
| Road-sensor, 2 layers | 2 million | 16 | 25 ms | 200 ns | 119 MiB |
| Road-sensor, 3 layers | 2 million | 16 | 43 ms | 340 ns | 165 MiB |
| Road-sensor, 4 layers | 2 million | 16 | 74 ms | 590 ns | 195 MiB |
| Power law | 2 million | 16 | 74 ms | 590 ns | 328 MiB |
| Power law, 100 features, hidden 48, 47 classes | 1 million | 16 | 77 ms | 1,240 ns | 302 MiB |
| Wide variant: 256 features, hidden 256; 9 fresh steps | 1 million | 16 | 607 ms | 9,700 ns | 478 MiB |
| Road-sensor | 3,000 | 4 | 0.7 ms | 930 ns | 26 MiB |

`train` on the 3,000-node graph takes 0.7 s in all for 400 steps.

### One real-size partition

```sh
python -m bench.local_jobs real-size
```

Two workers each hold 4.7 million nodes, 95 million edges and 1.65 million halo rows, with 256 features and hidden 256. The job has 8 steps, a checkpoint, and an evaluation while that checkpoint is in memory, with `--guard off`. It needs 62 GB of memory and 40 GB of disk. These figures are one run with 8 threads per worker instead of the command's 16, on a 32-core Zen 5 whose other cores were busy.

| Measure | Target | Result |
|---|---|---|
| Peak memory of a worker | at most 32 GB | 30.2 GB |
| Median step | | 4.9 s |
| Loading and set-up | | 18 s |
| The steps' stop for a checkpoint | | 2.0 s |
| The final exact pass | | 11 s |

The peak has 6.6 GB of features, 2.4 of their aggregates, 6.6 of activations, 6.8 of caches and references, 3.4 of a snapshot, about 1 for the evaluation and 3.4 of edges, indices and training rows. The first touch of new pages, which is slow on this virtual machine, is most of the set-up and of the stop. A trial of the guard in a job that runs fresh adds a second set of caches, and was not measured at this size.

**Projection.** The 300-million-node job has 64 such partitions. On this host,

```sh
halograph plan --nodes 300000000 --edges 6000000000 --features 256 --hidden 256 --dropout 0.1 \
  --workers 64 --threads 64 --network-mbit 25000 --max-degree 0
```

gives 30 GB per worker, checkpoints of 3.4 GB and 0.69 s per stale step, so 400 steps take about 5 minutes. A worker sends 106 MB per step, which is 34 ms at 25 Gbit/s, so computation sets the pace. That assumes that 64 threads are 85% efficient; no more than 16 were measured. At the measured 8 threads, 400 steps take 32 minutes. Without `--max-degree 0`, `plan` assumes a hub of 830,000 neighbors, whose owner needs 32.5 GB.

### The accuracy of `plan`

Each cell is predicted over measured, in one run on the Zen 5 host unless the row says otherwise. The target is 0.75 to 1.25. `python -m bench.local_jobs CASE...` prints these ratios.

| From a dataset | Memory | Boundary bytes | Checkpoint bytes | Step time |
|---|---|---|---|---|
| 2, 3 and 4 layers, 16 workers | 0.97, 0.99, 1.02 | 1.00 | 1.01 | 1.01, 1.07, 1.01 |
| Power law, and odd widths | 0.91, 0.91 | 1.00 | 1.00, 1.01 | 0.87, 1.20 |
| Wide variant | 0.97 | 1.00 | 1.08 | 0.94 |
| Real-size partition, 8 threads | 1.01 | 1.00 | 1.00 | 0.95 |
| 3,000 nodes, with steps of 0.6 ms | 1.05 | 0.96 | 1.16 | **1.31** |
| 5 million nodes, 64 workers | 0.97 | 1.00 | 1.01 | shared cores |
| The same, 256 workers, relayed | 0.96 | 1.06 | 1.00 | shared cores |
| The main job on 64 real machines | 0.88 | 1.00 | 1.00 | not timed there |

| From sizes alone | Memory | Boundary bytes | Checkpoint bytes | Step time |
|---|---|---|---|---|
| 3 layers, and the wide variant | 1.00, 0.97 | 1.07, 1.05 | 1.07, 1.13 | 1.08 and 0.88 times the dataset's prediction |
| The main job on 64 real machines | 0.89 to 0.92 | 1.02 | 1.02 | not timed there |
| The main job on 920 real machines | 1.03 | 0.99 | 0.88 | not timed there |

The step time holds only if every thread has its own core, as fast as those of the host where `plan` runs. While other programs shared the workers' cores, the ratios of the first three rows fell to between 0.47 and 0.83; in the runs of [Other inputs](#other-inputs) they were 0.74 to 1.18, and 0.66 with a worker on each of the 32 cores. The two rows of real machines compare today's formula with earlier runs, which guided it, so they are a fit and no test.

### Against other trainers

All of these ran on 16 cores of the Zen 5 host, while its other cores were busy.

**One worker against tuned PyTorch.** The peer is a single-process program in bf16, [tuned as described in the journal](kernels.md#against-tuned-pytorch), with its rows in METIS order. Halograph runs as `train DATASET --workers 1 --threads T --hidden H --dropout 0.2`. Times are the median step in milliseconds, as the median and range of three alternating runs.

| Road-sensor graph | Threads | PyTorch | Halograph | Ratio | Target |
|---|---|---|---|---|---|
| 1 million nodes, hidden 32 | 1 | 943 (805 to 977) | 252 (210 to 253) | 3.7 | 2 |
| | 16 | 158 (154 to 173) | 22.9 (22.5 to 23.1) | 6.9 | 6 |
| 250,000 nodes, 256 features, hidden 256 | 1 | 2,077 (1,892 to 2,215) | 1,377 (1,363 to 1,649) | 1.5 | 1.4 |
| | 16 | 300 (265 to 326) | 114 (101 to 116) | 2.6 | 2.5 |

The wide ratios meet their targets by less than the runs differ. They precede the rounded copies of the weights that a lone worker keeps, with which its wide steps took 1,297 and 114 ms.

**Mini-batch neighbor sampling.** The peer uses DGL with one process per core, a precomputed first aggregate and Halograph's node order. It holds the whole graph on one host, saves no checkpoints, and its loading is not timed.

```sh
halograph plan DATASET --workers 16 --output-assignment ORDER
python -m bench.peers.sampling_trainer GRAPH --order ORDER/order.npy --target-accuracy 0.932 \
  --batch-size 128 --learning-rate 0.02
halograph train DATASET --workers 1 --threads 16 --hidden 32 --dropout 0.1 --learning-rate 0.02 --steps 250
```

| 5 million nodes, hidden 32 | Runs | Steps | `job_seconds` | Validation accuracy |
|---|---|---|---|---|
| DGL, batches of 2,048, fanouts of 25 | 3 | 550 to 650 | 25.1 (23.0 to 27.7) | 93.3 to 93.6% |
| Halograph, one worker of 16 threads | 1 | 250 | 28.3 | 93.8% (93.5% at step 225) |

**On a graph that fits one host, tuned sampling is as fast as Halograph**, and about twice as fast as the main job's 400 steps on capped links. Sampling across machines, where every batch fetches remote features, was not measured.

**PyTorch with Gloo** is timed with [the main job](#the-main-job-in-network-namespaces). Its link allows 0.35 s per step for the mean worker. [The journal](peers.md) lists what was tried.

## Real machines

The main job is 3-layer GraphSAGE on `generate road-sensor --nodes 20000000` (352 million edges; at 64 partitions 35% boundary nodes and 9.6% cut edges):

```sh
halograph submit DATASET --workers 64 --hidden 32 --dropout 0.1 --checkpoint-interval 100
```

The machines are one-core virtual machines with 4 GiB (Zen 5, AVX-512 BF16) on shared hosts, 2 to 3 ms apart. Their speed differs by up to 2.5 times and drifts within seconds, and a few lose almost half of their time to other tenants. Their network is a user-space tunnel on the same core, which costs about 0.4 ms of CPU time per message and makes bulk traffic slower than its cap. That penalizes the baselines more than a real network would. Workers read the dataset from their HTTP cache. Each figure is one run unless several are given.

### 64 machines, 400 Mbit/s each

The first four rows ran on one set of machines at commit 239685d, the first two of them alternately. The others ran on another set at commit 16f2dc3, where the default job took 115 to 119 s with the same weights and steps of 244 ms.

| Job | `job_seconds` | Median step | p99 step | Validation accuracy |
|---|---|---|---|---|
| Default | 131.4, 135.5, 118.0 | 277, 295, 252 ms | 589, 546, 425 ms | 93.80% |
| Default, at the tag `baseline`, with 2 to 5 needless moves | 188.9, 218.2, 189.8 | 359, 401, 379 ms | about 2,100 ms | 93.60 to 93.85% |
| `--staleness 0 --precision fp32`, 12 steps | 1,213 for 400 steps at 8eb8085 | 2,484 ms | | 94.08% in that run |
| `--staleness 0 --wire-bits 4 --precision bf16`, 40 steps | 282 for 400 steps at 8eb8085 | 586 ms | | 94.09% in that run |
| Default, one worker stopped for two thirds of the time from step 52 | 140.3 | 270 ms | 2,399 ms | 93.79% |
| The same with `--rebalance off` | 151.9 | 335 ms | 670 ms | 93.80% |
| Default, one machine destroyed after step 100, no spare | 208.9 | 279 ms | 1,203 ms | 93.57% |

The default runs and the one with `--rebalance off` ended with the same `weights_digest`. The default job sends 38.3 GB, and its largest worker takes 472 to 489 MB. An independent forward pass over the exported weights confirmed the accuracies of the stale jobs, except those of `baseline`.

| Measure | Target | Result |
|---|---|---|
| Against `baseline` | | 1.44x |
| Against synchronous fp32 | 7x | 9.0x per step; 9.2x against the full run |
| Against fresh 4-bit exchange | 1.3x | 2.1x per step and against the full run |
| The same, uncapped, over 100 steps | never slower | 2.0x |
| Boundary bytes per stale step against synchronous | 40x fewer | 45x |
| All bytes against the full synchronous run (1,113 GB) | 20x fewer | 29x |
| Step time, p99 against median | at most 1.5x | **1.7 to 2.1x** |
| One slow machine: `job_seconds` | at most 1.25x | 1.21x |
| One slow machine: step time | at most 1.1x | **1.11x** |
| Parallel efficiency from 8 to 64 machines (10 million nodes: 494 and 158 ms per step) | 85% | **39%** |

Every step waits for the slowest of 64 machines. With the kernels alone and no network, the median machine took 69 ms per step, the slowest of 8 took 96 ms, and the slowest of 64 took 123 ms with a p99 of 1.5 times that. So free communication would reach 78% efficiency on this fleet. In a job, the median worker reaches the all-reduce after about 105 ms and the slowest after 190 to 240 ms; the all-reduce adds 12 ms. [The journal](real-machines.md) has the breakdown.

The slow worker's move took 6 s, and the ten steps after it 17 s, because rebuilt caches start with steps that wait for their rows. The job that lost a machine waited 30 s for its return, and then finished on 63 workers.

### The wide variant

1 million nodes with 256 features and hidden 256, on 16 machines at 400 Mbit/s, at commit 3b2554e. The first two rows ran alternately, with seeds 0, 1 and 2. Every run passes the accuracy check.

| Job | `job_seconds` | Median step | p99 step | Bytes sent |
|---|---|---|---|---|
| Default | 354, 338, 376 | 815, 779, 791 ms | 1,462, 1,514, 1,363 ms | 28.1, 28.1, 33.5 GB |
| `--staleness 0 --wire-bits 4 --precision bf16` | 384, 383, 392 | 914, 909, 932 ms | 1,297, 1,284, 1,377 ms | 53.6 GB |
| `--staleness 0 --precision fp32`, seed 2, on other machines | 1,101 | 2,691 ms | 3,271 ms | 309.7 GB |

The default is **3.1 times** as fast as synchronous training, and **1.04 to 1.13 times** as fast as fresh exchange (1.07 uncapped). It sends 32 times fewer boundary bytes per stale step and 11 times fewer in all, because the all-reduce is almost half of its bytes. Dense products are 77% of the training thread, so there is little for staleness to hide. [The journal](wide-variant.md) has every run.

### 920 machines

920 workers, one spare and an 8-core coordinator ran the same job with `--rebalance off`; 78 more machines failed to start. Only 64 of the links were capped. The build was commit 6d579d8 with the present collectives and a log line per step.

| Run | `job_seconds` | Median step | Validation accuracy |
|---|---|---|---|
| Undisturbed | 61.6 | 125 ms | 93.66% |
| One machine loses power after step 100 | 82.6, of which 13 for cold dataset caches | 131 ms | 93.66%, with the same `weights_digest` |

| Measure | Target for 1,000 machines | Result |
|---|---|---|
| Step against 64 machines | 4x faster | **2.0x** |
| The leader's CPU use | under half a core | 0.39 cores |
| From the detection of a crash to the end of the next step | 5 s | 4.9 s |

An independent forward pass confirmed the accuracy. The median worker reaches the all-reduce after 10 ms. The slowest of each step needs at least 64 ms for the same work, because its machine stands still meanwhile, and the target is 61 ms. Such stalls also stretch the all-reduce to over 40 ms. Commit 8eb8085 ran on another set of 998 machines in 74.5 s, with steps of 135 to 144 ms and a recovery of 7.5 s.

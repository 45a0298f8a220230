# The benchmarks of 0.2.0

**Superseded** by [the current benchmarks](../docs/benchmarks.md), except for other trainers and 300 million nodes, which were not measured again.

[Benchmarks](../docs/benchmarks.md) has the current figures.

**Every figure below is of release 0.2.0.** There, "default" means int8, 4-bit rows, no synchronous start and, from 16 workers, a quorum of 0.7. int8 had no fallback. No setting of a later release was measured to reach these times, so repeat the commands with 0.2.0.

## The main job

These runs are of 0.2.0, with int8 and a quorum unless stated.

The main job is 400 steps of Adam for 3-layer GraphSAGE on `generate road-sensor --nodes 20000000`. That graph has 352 million edges, and at 64 partitions 35% boundary nodes and 9.6% cut edges.

```sh
halograph submit DATASET --workers 64 --hidden 32 --dropout 0.1 --checkpoint-interval 100
```

The machines are one-core virtual machines with 4 GiB (Zen 5 with VNNI) on shared hosts, 2 to 3 ms apart and capped at 400 Mbit/s. Within one step, the same pass takes from 30 to 135 ms on them. Their network is a user-space tunnel on the same core, which costs about 0.25 ms per packet and 25 ms per MB. That penalizes synchronous training more than a real network would. Workers read the dataset from their HTTP cache; a cold cache adds 11 to 15 s.

### 64 machines

Commit e39e22f and release 0.1.0 ran alternately on the same machines, on three generator seeds that were not used in development. The other rows are one run each, on the first seed. A forward pass in SciPy over the exported weights confirmed each timed job's accuracy. The synchronous accuracies come from jobs with one worker, one of which ran at low priority on the coordinator's machine meanwhile.

| Job | `job_seconds` | Median step | p99 step | Passes computed | Bytes sent | Validation accuracy |
|---|---|---|---|---|---|---|
| 0.2.0 default | 47.2, 47.0, 47.8 | 91 to 93 ms | 250 to 294 ms | 98.9 to 99.1% | 18.0 GB | 95.19, 94.28, 94.46% |
| 0.1.0 | 113.2, 115.3, 123.4 | 238 to 266 ms | 449 to 497 ms | 100% | 38.4 GB | 95.06, 93.93, 94.19% |
| `--quorum 1` | 57.7, 58.5, 62.1 | 112 to 124 ms | 255 to 300 ms | 100% | 15.8 GB | 95.15, 94.02, 94.45% |
| Uncapped links | 43.6 | 85 ms | 275 ms | 99.0% | 17.9 GB | 95.19% |
| One worker stopped for two thirds of the time | 48.0 | 93 ms | 262 ms | 98.3% | 18.0 GB | 95.10% |
| A power loss with a spare, followed by a move | 67.5 | 97 ms | 942 ms | 98.8% | 23.3 GB | 95.18% |
| `--staleness 0 --precision int8 --wire-bits 4`, timed for 24 steps | | 298 ms | | 100% | | |
| `--staleness 0 --precision fp32`, timed for 10 steps | | 2,203 ms | | 100% | 2.3 GB per step | 95.11, 94.33, 94.44% |

| Measure | Target | Result |
|---|---|---|
| Against 0.1.0 | 3x | **2.4 to 2.6x** |
| The quorum against lockstep | 1.8x | **1.2 to 1.3x** |
| Against synchronous fp32, projected to 400 steps | 20x | **19x** |
| A step against fresh exchange | 1.3x | 3.3x |
| The p99 step against 0.1.0, whose figure excludes all evaluations | 2.5x shorter | **1.7x** |
| Efficiency from 8 to 64 machines with `--quorum 0.7` (one job of 24 steps on 8, with a median of 530 ms) | 80% | **73%** |
| Time outside steps | 4 s | **7 s** |
| One worker three times slower | 1.05x the time | 1.02x, with no move |
| From the power loss to the next step | 2 s | **6.6 s** |

[The journal](quorum.md#the-main-job-over-this-work) shows where the time went.

### Time to accuracy

These jobs stop at `--target-metric 0.9481`, which is 0.3 points below the synchronous main job on the first graph. The main job of 0.1.0 takes 113.2 s there. It passes that accuracy at step 375, which projects to 107 s.

| Optimizer | Steps | `job_seconds` | Validation accuracy | Against 113.2 s; against 107 s (target: 10x) |
|---|---|---|---|---|
| [`--optimizer whitened`](../docs/guide/optimizers.md), three seeds | 47, 47, 50 | 11.3, 11.1, 12.0 | 95.2 to 95.3% | 10.0x; **9.5x** |
| Adam with `--learning-rate 0.12 --beta2 0.95 --warmup-steps 10` | 111 | 22.2 | 94.9% | 5.1x; 4.8x |

Set-up, evaluations and results are 6.4 s of the whitened job. At the synchronous step time above, its 47 steps would take over 100 s.

### 997 machines

Commit ae9e6d8 ran the main job on generator seed 9173, with every link capped and two spares. Its rows are relayed at this size, so it runs in lockstep. The one run that finished took **33.7 s** (target: 20), with a median step of 63 ms, and reached 95.80% against the synchronous 96.15%. The leader used **0.6** cores (target: 0.5). 0.1.0 took 62 s on another set of 920 machines.

**Two of the three jobs stalled at step 2** and were cancelled: one with default settings and one with `--quorum 0.7`. This network opens idle links on demand, and some stayed down for longer than the failure timeout. The leader then excluded more workers than there were spares. So no recovery was timed at this size. The leader of 0.3.0 [waits for slow links and blames their common end](exclusion.md#broken-and-slow-links), which is tested with 104 workers on one host. That test did not reproduce the stall, and the run on 997 machines was not repeated.

### One host with AVX2

```sh
bench/main_job.sh --seed 7431   # 5 million nodes, 16 workers in network namespaces, 400 Mbit/s
bench/main_job.sh --seed 7431 --nodes 1000000 --features 256 --hidden 256 --steps 24   # the wide variant
python -m bench.rebalance DATASET --workers 24 --scenarios undisturbed lockstep rotating rotating-lockstep
```

An idle 32-core Zen 3 ran commit 9833bd7 alternately with each reference. The graph and the jobs have seed 7431, which was not used in development. A forward pass in SciPy gave 95.87 to 96.05% for every job of 400 steps, against 96.08% for synchronous training.

| `job_seconds` | 0.2.0 default | Reference | Ratio of the medians | Target |
|---|---|---|---|---|
| Against 0.1.0 | 62.7, 73.1, 55.3 | 109.0, 111.2, 100.6 | 1.74x | 1.4x |
| Against fresh 4-bit exchange in int8, which is faster than in bf16 | The same runs | 81.1, 82.3, 82.3 | 1.31x; by pair **1.29**, **1.13**, 1.49 | 1.3x |
| 24 equal workers against lockstep, at commit 83f9837 | 49.3, 46.7, 49.6 | 47.9, 47.1, 47.3 | **0.96x** | never slower |
| Two of 24 workers three times slower, a new pair every 2 s, against lockstep | 56.8, 56.2, 56.6, with 97% of the passes | 88.6, 87.1, 88.5 | **1.56x** | 1.8x |

In the last row, 1.8x would need the time of the undisturbed job. The wide variant's median step takes 1.22 s, against 2.19 s in 0.1.0. That is one job of 24 steps each, of which 9 are fresh. Its whole job and uncapped links were not timed on this host.

One worker's kernels are **1.87 to 1.92** times as fast as those of 0.1.0 at hidden 32 (target: 2), and 1.99 to 2.15 times at width 256 (target: 1.9). These are median steps on one shared core of a loaded Zen 5; [the journal](int8-tuning.md) has the method.

### One host with VNNI

`bench/main_job.sh` ran on 16 cores of a Zen 5 whose other cores were busy. Commit e39e22f and 0.1.0 alternated. Synchronous training reaches 94.11%.

| Trainer | `job_seconds` | Validation accuracy | Ratio of the medians | Target |
|---|---|---|---|---|
| 0.2.0 default | 36.8, 36.5, 37.7 | 94.0 to 94.2% | | |
| 0.1.0 | 79.7, 65.0, 65.8 | 93.9% | **1.8x** | 2x |
| `baseline`, commit 007ccec | 87.8 | 93.8% | 2.4x | |
| Pipelined PyTorch with Gloo, without its jemalloc | 237.2 | 88.3% | **6.4x** | 7x |

### Traffic, checkpoints and memory

These ran on the Zen 3: the first three rows at commit 9833bd7, and the others at 13b9ec5. Each figure is one run.

| Measure | Method | Target | Result |
|---|---|---|---|
| Boundary bytes per lockstep step, against synchronous fp32 | 5 million nodes, 24 workers, 400 steps | 40x fewer | 122x: 4.62 and 565 MB |
| All bytes of the default job, against synchronous fp32 | The same | 20x fewer | 57x: 4.09 and 232 GB |
| Periodic checkpoints | `no-checkpoints` of `bench/main_job.sh`, alternating with the default jobs on AVX2 | 3% | Not resolved: 70.7, 65.1 and 67.6 s without them is within the default's range |
| 1,000 workers against 32 | `python -m bench.local_jobs workers-32 workers-1000` | 1.5x the time; 64 GiB | 1.28x: 183.1 and 143.5 s; 41.1 GiB |
| Peak memory of a worker | [4.7 million nodes at width 256](benchmarks-0.1.0.md#one-real-size-partition), for 20 steps with the guard, and an evaluation during a checkpoint | 32 GB | 27.0 GB |

## Against other trainers

Halograph ran with the defaults of 0.2.0, including 4-bit rows and a quorum.

**Mini-batch neighbor sampling.** The peer uses DGL with one process per core, a precomputed first aggregate and Halograph's node order. It holds the whole graph on one host, saves no checkpoints, and its loading is not timed.

```sh
python -m bench.time_to_accuracy --workers 16 --sampling-python PYTHON_WITH_DGL
python -m bench.time_to_accuracy --workers 32 --sampling-python PYTHON_WITH_DGL --sampling-flags=--batch-size=32
```

Each run trains the main job's model on 5 million nodes until it reaches 93.81%, the synchronous main job's accuracy less 0.3 points. The table has the median and range of three seeds at commit d9bcf28, on an idle AMD EPYC with 32 cores and AVX2 only.

| Time to accuracy | Processes | Steps | Seconds | Exact validation accuracy |
|---|---|---|---|---|
| DGL, batches of 1,024, fanouts of 40 | 16 | 340 to 680 | 14.5 (11.4 to 19.7) | 93.65 to 93.98% |
| The same | 32 | 320 to 660 | 11.4 (9.7 to 19.1) | 93.68 to 94.04% |
| [`--optimizer whitened`](../docs/guide/optimizers.md) | 16 | 42 to 50 | 6.9 (5.6 to 8.7) | 94.13 to 94.38% |
| The same | 32 | 50 | 5.5 (5.3 to 5.6) | 94.18 to 94.20% |
| The same, synchronous in fp32 | 32 | 37 to 50 | 18.0 (15.0 to 19.2) | 93.87 to 94.29% |
| Adam with `--learning-rate 0.12 --beta2 0.95 --warmup-steps 10` | 32 | 103 to 120 | 11.5 (10.9 to 12.5) | 93.94 to 94.02% |

With either process count, the whitened optimizer is **2.1 times** faster than sampling (target: 5). The peer has the [best of 12 settings](peers.md). It stops on a sample of the validation nodes, and its four runs that ended below the target count all the same. Both sides were tuned on this generator seed. Sampling across machines, where every batch fetches remote features, was not measured.

## The accuracy of `plan`

`python -m bench.local_jobs CASE...` prints predicted over measured values. For 0.1.0, [on graphs of many shapes](benchmarks-0.1.0.md#the-accuracy-of-plan), they were 0.88 to 1.05 for memory, 0.96 to 1.07 for boundary bytes, 0.88 to 1.16 for checkpoints and 0.87 to 1.31 for the step time. 0.2.0 was compared only [at full size](#300-million-nodes), and 0.3.0 only [for memory](bugs/memory.md#workers-used-more-memory-than-admission-reserved). The step time holds only if every thread has its own core, as fast as those of the host where `plan` runs.

## 300 million nodes

These runs are of 0.2.0, with int8, 4-bit rows and a quorum.

The graph is road-sensor with 300 million nodes, 5.28 billion edges and 256 features. On 100 workers it has 32.8% boundary nodes and 9.1% cut edges. No test machine can store its 333 GB, so **`shard_server` generates the shards on demand** on every machine, in the real format. They are cut along the graph's grid, so `prepare` has not run at this size. Workers, three coordinators and checkpoints are the product's own.

```sh
scripts/build.sh shard_server
build/release/shard_server index INDEX    # once, in 13 core-minutes; copy INDEX to every machine
build/release/shard_server serve INDEX &  # on every machine
halograph submit http://127.0.0.1:8080/dataset --workers 100 --hidden 256 --dropout 0.1 \
  --optimizer whitened --target-metric 0.95
halograph export JOB --output RUN
python -m bench.lab_job.check_predictions http://127.0.0.1:8080/dataset RUN
```

The machines are virtual, with 8 shared AMD EPYC cores that have VNNI, and 32 GiB. Their network is a user-space tunnel of about 170 MB/s per machine, and under 30 MB/s between some pairs. Each column is one run of commit a01a01d with the fix of 8e2a805. The second has `--steps 48 --checkpoint-interval 8` instead of the target, and spare machines.

| | To 95% | One machine destroyed at step 34 | `plan` | Roofline, calculated |
|---|---|---|---|---|
| `job_seconds` | 296 | 483 | | |
| Steps, and validation accuracy | 36, 95.64% | 48, 97.13% | | |
| Sampled predictions that equal a float64 forward pass | 1,964 of 1,964 | 1,964 of 1,964 | | |
| Median step | 2.56 s | 2.57 s | 3.1 s | 0.7 s of arithmetic |
| Boundary bytes per worker and step | 68 MB on average | 69 MB | at most 81 MB | |
| Largest worker's memory | 19.6 GB | 20.9 GB | 20.9 GB | |
| Checkpoint of the largest hub's partition | | 2.56 GB | 2.6 GB | |
| From a snapshot to its saved step | about 110 s | 84 and 88 s | | 15 s on the link |
| From the detection of the loss to the end of the next step | | 89 s | | 30 s on the link |

The check omits the 2% of the nodes that are next to a hub. Steps continue while a checkpoint is saved, but the job's end waits for the last one, and so for the slowest pair of machines: the first job reached its target after 168 s. `export` takes another 2 minutes. [The journal](full-size-run.md) has the breakdown and a third job, which exposed a fault.

### Threads

```sh
python -m bench.worker_threads --nodes-per-core 100000
```

The same model ran in int8 on 3.2 million nodes, once, on an otherwise idle 32-core Zen 5 virtual machine at commit 590e956. Speeds are relative to 32 independent one-thread jobs on a 32nd of that graph each. The target is 85%. No host with two NUMA nodes was measured.

| Workers | Median step | Speed of 32 independent jobs |
|---|---|---|
| One, with 8, 16 and 32 threads | 1,370, 763, 477 ms | 31, 56, 89% |
| One with 32 threads, and a peer that owns a 32nd of the nodes | 484 ms | 88% |
| Two equal ones with 16 threads each | 541 ms | **78%** |

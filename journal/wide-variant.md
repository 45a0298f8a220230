# The wide variant on 16 one-core machines

**Partly superseded:** the number formats that it timed; see [reduced-defaults](reduced-defaults.md).

## Problem and setting

The wide variant had never run to its end beside its baselines. Its only accuracy figures came from seed 0, stopped
early at under 30%, and its only times from a processor without bf16 products.

```sh
halograph generate road-sensor --nodes 1000000 --features 256 --output GRAPH
halograph prepare GRAPH --output DATASET
halograph submit DATASET --workers 16 --hidden 256 --dropout 0.1 --checkpoint-interval 100 --seed SEED
```

The graph has 17.6 million edges, and at 16 partitions 33% boundary nodes and 9.0% cut edges. "Synchronous" adds
`--staleness 0 --precision fp32`, and "fresh" adds `--staleness 0 --wire-bits 4 --precision bf16`. The build is commit
3b2554e.

Three disjoint sets of 16 machines ran at once, of the kind described in [real-machines.md](real-machines.md): one-core
virtual machines with AVX-512 BF16 on shared hosts, whose network is a user-space tunnel on the same core. Capped means
400 Mbit/s per machine. A two-core machine ran one coordinator per set and served the dataset. The measurement took
33.7 core-hours.

| Set | Kernels alone: fastest, median and slowest machine | Non-idle time stolen by the host: median, worst machine |
|---|---|---|
| A | 260, 383, 469 ms | 5%, 7% |
| B | 251, 310, 364 ms | 11%, 15% |
| C | 263, 365, 467 ms | 12%, 17% |

The kernels are `model_step --nodes 62500 --features 256 --hidden 256`, for 20 steps before the first job. They are a
sample of seconds on machines that drift, so they show the spread but are no basis for a ratio of stale step to kernels.

## Every run

The runs of a set are in their order. Each set first ran a one-step job to fill its dataset caches, in 15.4 to 17.2 s, of
which 8 s were the download. No job had a recovery or a move. Memory is the peak of the largest worker process; one
process ran all jobs of its machine.

| Set | Link | Job | Seed | Steps | `job_seconds` | Median step | p99 step | Memory | Validation accuracy |
|---|---|---|---|---|---|---|---|---|---|
| A | capped | Default | 0 | 400 | 353.8 | 815 ms | 1,462 ms | 539 MB | 32.20% |
| A | capped | Fresh | 0 | 400 | 384.4 | 914 ms | 1,297 ms | 425 MB | 31.75% |
| A | capped | Default | 1 | 400 | 338.1 | 779 ms | 1,514 ms | 562 MB | 93.18% |
| A | capped | Fresh | 1 | 400 | 382.9 | 909 ms | 1,284 ms | 461 MB | 92.95% |
| A | capped | Default | 2 | 400 | 376.3 | 791 ms | 1,363 ms | 659 MB | 92.81% |
| A | capped | Fresh | 2 | 400 | 392.4 | 932 ms | 1,377 ms | 463 MB | 92.08% |
| A | capped | Synchronous | 2 | 20 | 61.0 | 2,872 ms | 3,456 ms | 580 MB | 19.37% |
| A | uncapped | Default | 1 | 80 | 74.2 | 835 ms | 2,282 ms | 593 MB | 67.88% |
| A | uncapped | Fresh | 1 | 80 | 79.1 | 919 ms | 1,576 ms | 468 MB | 67.80% |
| B | uncapped | Synchronous | 0 | 400 | 987.2 | 2,411 ms | 2,989 ms | 600 MB | 32.31% |
| B | uncapped | Synchronous | 1 | 400 | 967.0 | 2,328 ms | 3,019 ms | 602 MB | 93.06% |
| B | uncapped | Default, rate 0.003 | 0 | 400 | 321.6 | 733 ms | 1,568 ms | 531 MB | 95.65% |
| C | capped | Synchronous | 2 | 400 | 1,101.2 | 2,691 ms | 3,271 ms | 604 MB | 89.95% |
| C | uncapped | Synchronous, rate 0.003 | 0 | 400 | 1,015.2 | 2,435 ms | 3,206 ms | 607 MB | 94.88% |

The independent forward pass of `bench/main_job/accuracy.py` gave exactly the reported accuracy for all eleven jobs of
400 steps. The three short jobs have, at every step, the `weights_digest` of the full job with the same settings, also
on another set and with another link.

## Accuracy

Validation accuracy in percent:

| Step | 25 | 50 | 75 | 100 | 125 | 150 | 175 | 200 | 225 | 250 | 275 | 300 | 325 | 350 | 375 | 400 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Seed 0, synchronous | 16.3 | 21.2 | 24.2 | 26.0 | 27.1 | 27.6 | 26.1 | 29.5 | 28.2 | 30.4 | 29.7 | 30.7 | 31.5 | 27.3 | 31.2 | 32.3 |
| Seed 0, fresh | 16.0 | 20.4 | 23.2 | 24.7 | 27.1 | 27.2 | 28.4 | 27.5 | 29.5 | 29.5 | 26.9 | 30.5 | 30.0 | 30.3 | 31.7 | 31.8 |
| Seed 0, default | 16.0 | 20.4 | 22.9 | 25.2 | 27.2 | 26.4 | 28.6 | 27.9 | 27.2 | 30.3 | 29.3 | 29.5 | 29.2 | 30.0 | 32.0 | 32.2 |
| Seed 1, synchronous | 42.3 | 64.2 | 67.5 | 68.6 | 68.9 | 69.6 | 70.3 | 72.6 | 79.8 | 86.4 | 89.6 | 91.0 | 91.9 | 92.4 | 92.8 | 93.1 |
| Seed 1, fresh | 41.3 | 64.2 | 67.5 | 68.6 | 69.1 | 69.7 | 70.2 | 72.4 | 78.7 | 85.3 | 89.1 | 90.8 | 91.7 | 92.3 | 92.6 | 93.0 |
| Seed 1, default | 41.2 | 64.3 | 67.5 | 68.4 | 69.2 | 69.5 | 70.6 | 74.1 | 82.3 | 88.1 | 90.5 | 91.6 | 92.2 | 92.6 | 92.9 | 93.2 |
| Seed 2, synchronous | 29.5 | 56.1 | 64.1 | 67.1 | 68.1 | 68.1 | 69.2 | 69.1 | 69.9 | 70.9 | 74.0 | 79.5 | 84.4 | 87.3 | 89.0 | 90.0 |
| Seed 2, fresh | 31.8 | 60.1 | 66.4 | 67.7 | 68.6 | 69.2 | 69.4 | 70.0 | 70.9 | 73.6 | 80.5 | 86.6 | 89.3 | 90.7 | 91.5 | 92.1 |
| Seed 2, default | 34.5 | 60.7 | 67.3 | 68.6 | 68.8 | 69.4 | 69.8 | 69.9 | 71.4 | 75.1 | 82.1 | 87.7 | 90.4 | 91.7 | 92.3 | 92.8 |
| Rate 0.003, synchronous | 59.7 | 68.8 | 69.5 | 69.6 | 69.6 | 70.0 | 70.9 | 73.0 | 77.1 | 82.8 | 87.6 | 90.7 | 92.5 | 93.6 | 94.4 | 94.9 |
| Rate 0.003, default | 59.9 | 68.9 | 69.4 | 69.6 | 69.8 | 70.2 | 71.9 | 75.5 | 81.3 | 87.4 | 91.0 | 93.0 | 94.1 | 94.8 | 95.4 | 95.7 |

| Rate | Seed | Gap | Fresh steps | Guard | Active units of the second hidden layer: synchronous, default |
|---|---|---|---|---|---|
| 0.01 | 0 | -0.11 | 9 | No decision | 2, 2 |
| 0.01 | 1 | +0.12 | 9 | No decision | 8, 8 |
| 0.01 | 2 | +2.86 | 44 | Fresh at step 182, when the loss had risen by 3.5%; stale at step 217, after one trial of 32 steps | 7, 9 |
| 0.003 | 0 | +0.78 | 1 | No decision | 115, 117 |

A unit counts as active if its output is positive on more than 1% of the nodes, under the final weights. All 256 units of
the first hidden layer are active in these eight models.

**A wrong guess:** that this model cannot pass about 30% at rate 0.01. That is seed 0 only. With every seed the first
update raises the loss from 2.8 to 5.3 or 5.4, and nearly all of the second hidden layer ends up inactive, in the
synchronous job too. Eight units suffice for 93%, and two do not. At rate 0.003 the first update raises the loss by
0.07, and seed 0 ends above every job at 0.01.

Seed 2's gap is no gain from staleness. Its twin leaves the plateau at 70% about 40 steps later and is still rising at
step 400, and the fresh job is 2.1 points ahead of it too. The same effect could put another seed behind its twin, which
three seeds do not exclude.

These runs preceded the [damping of loss spikes](loss-spikes.md). Applied to the recorded losses, its rule never acts on
the other three default jobs, and acts on seed 2 from step 180. That job was therefore repeated in one process, with
`training_accuracy` from a development build that has the damping. It had the same accuracies up to step 175, then 6
damped steps, no alarm and 9 fresh steps, and ended at 92.99%. That run was neither timed nor checked independently.

## Time

| Measure | Target of the main job | Wide variant |
|---|---|---|
| Against synchronous, capped | 7x | 3.1x (1,101 s on set C against the median of 354 s on set A); 3.6x per step, both on set A |
| Against synchronous, uncapped, both on set B | | 3.0x (the default at rate 0.003); 3.2x per step |
| Against fresh, capped | 1.3x | 1.09x, 1.13x and 1.04x by seed; per step 1.12x, 1.17x and 1.18x |
| Against fresh, uncapped, 80 steps | never slower | 1.07x; 1.10x per step |
| Boundary bytes per stale step against synchronous | 40x fewer | 32x (22.7 against 726 MB, with the start-up passes); 34x at rate 0.003 |
| All bytes against synchronous | 20x fewer | 11x; 9.2x for seed 2 |
| Step time, p99 against median | at most 1.5x | 1.7 to 1.9x; fresh has 1.4 to 1.5x |

The default's p99 is about its fourth slowest step, and its cause was not isolated. Its nine fresh first steps send 191 MB
each, twice as much as the fresh job's, but the job at rate 0.003 has 2.1x with only one of them.

| Bytes sent in 400 steps, GB | Boundary | All-reduce | Checkpoints | Evaluations | Set-up | Total |
|---|---|---|---|---|---|---|
| Default, seeds 0 and 1 | 10.59 | 13.03 | 3.03 | 1.10 | 0.34 | 28.1 |
| Default, seed 2 | 15.32 | 14.07 | 2.64 | 1.14 | 0.34 | 33.5 |
| Default, rate 0.003 | 8.94 | 13.03 | 3.03 | 1.10 | 0.34 | 26.4 |
| Fresh | 37.0 to 37.1 | 13.03 | 1.48 | 1.74 | 0.34 | 53.6 to 53.7 |
| Synchronous | 290.43 | 13.03 | 0.03 | 5.81 | 0.40 | 309.7 |

| Capped, seconds | Load, set-up and restore | Steps | Trial | Evaluations | Snapshots | Final pass |
|---|---|---|---|---|---|---|
| Default, seeds 0, 1, 2 | 1.8, 1.7, 2.2 | 342.7, 328.0, 336.1 | 0, 0, 27.8 | 6.3, 5.7, 6.6 | 0.5 | 2.6, 2.3, 3.4 |
| Fresh | 1.5, 1.8, 1.9 | 373.0, 372.0, 381.1 | | 7.8, 7.1, 7.4 | 0.2 to 0.3 | 1.8, 1.8, 1.7 |
| Synchronous | 1.6 | 1,079.5 | | 18.6 | 0.2 | 1.2 |

The next table has medians over the job's status, sampled every 4 s, in milliseconds. Each worker reports the median of
its last five steps, so the slowest worker of a single step is slower than shown.

| Job | Busy: median worker | Busy: slowest worker | Wait: median worker | Wait: shortest | Busy: range of the machines' medians |
|---|---|---|---|---|---|
| Default, capped, stale steps | 514, 494, 509 | 751, 680, 677 | 312, 280, 280 | 48, 71, 63 | 333 to 713 |
| The same, seed 2's fresh steps | 481 | 643 | 572 | 417 | 332 to 632 |
| Fresh, capped | 605, 577, 606 | 796, 813, 821 | 319, 344, 335 | 96, 75, 93 | 386 to 771 |
| Synchronous, capped | 1,825 | 2,406 | 859 | 232 | 1,492 to 2,167 |
| Default, uncapped, 80 steps | 493 | 710 | 297 | 28 | 324 to 636 |
| Fresh, uncapped, 80 steps | 540 | 850 | 368 | 36 | 336 to 770 |
| Synchronous, uncapped, seeds 0 and 1 | 1,603, 1,566 | 2,224, 2,171 | 792, 752 | 125, 146 | 1,343 to 2,080 |

### Why the ratios are below the main job's

**The products set the pace.** In a profile of one machine over 16 s of seed 1's default run, the core was idle for 38%
of the time. The training thread had 52%, of which 77% was dense products and about 9% aggregation; the delta encoder had
under 1%. The network thread and the tunnel had 7%. The fresh job needs 116 ms per step on the link and overlaps it, so
staleness has little to hide. Lifting the cap changed neither job's step by more than the machines drift. The fresh
job, which is also in bf16, has most of the same gain over the synchronous job.

**Every step waits for the slowest of 16 machines**, which is busy 1.3 to 1.5 times as long as the median one.

**The all-reduce is the largest class of bytes.** It sends 2.0 MB per worker and step in every mode, against 1.4 MB of
rows, so even free rows would give only 18 times fewer bytes. It starts after the whole backward pass and needs 41 ms on
the link. Reducing each layer's gradient during the backward pass of the layer below could hide half of that, or about 3%
of the job. It was not built: the cost is independent of the partition's size, and a real-size partition has 75 times
as many nodes.

**A fresh interval of the guard costs more than the fresh job's steps.** It does not overlap, so on capped links its
step takes about 1.05 s against 0.92 s. With its trial of 28 s, one alarm left seed 2 a gain of 1.04x,
where its stale steps gain 1.18x.

**The boundary ratio is set by the widths.** A synchronous job sends the last point after its linear map, 16 wide, and
so 2 x (256 + 16) x 4 = 2,176 bytes per halo row. A stale step sends both points 256 wide: 4 x 129 / 8 = 64.5 bytes,
which is 33.7 times fewer.

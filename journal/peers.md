# Tuning the peers

A ratio means little unless the other side is tuned. [The benchmarks of 0.2.0](benchmarks-0.2.0.md#against-other-trainers) have the latest figures.

## The Gloo peer

In a first trial on the overloaded host, the pipelined peer was slower than the synchronous one. The suspected cause is that each of the 30 hops of Gloo's ring all-reduce waits behind boundary rows in the link's 50 ms queue. With an all-reduce of two all-to-all rounds, the pipelined peer was the faster: 3,014 against 3,298 ms per step on a quiet AVX2 host. That is another host, so it does not confirm the cause.

Pinning is undecided. The figures above are with unpinned ranks on 32 cores. Every trial with one core per rank, with and without `SCHED_BATCH`, reached its 70 s timeout, but those trials shared their host with other runs. The harness leaves the ranks unpinned, which gives them at least the cores that Halograph has.

The pipelined job once took twice its link bound. With CUBIC, on the main job, in runs of 12 to 26 steps on a busy host:

| Change | Pipelined step | Synchronous step | Link time of the mean worker |
|---|---|---|---|
| None | 548 ms | 839 ms | about 400 ms |
| The last layer exchanges only the 64% of its halo that training rows read | 462, 501 ms | 1,035 ms | about 350 ms |
| Also send buffers of 32 KiB, so that the all-reduce meets a short queue | 441, 506, 805 ms | 721 ms | the same |

The smaller halo stays; Halograph's stale exchange does not have that optimization. The buffers gained nothing that the noise did not hide, and were dropped. The largest halo is 12% above the mean, and one core of PyTorch needs about 300 ms for a partition, so the link and the core are both nearly full, and at most a quarter is left to gain. The synchronous step is their sum. Quantizing the rows would help further, but the peer is defined as bf16.

## The mini-batch peer

The first version sampled three hops with fanouts of 10 to 15 in one process. On 1 million nodes it was at 86% after 600 to 850 steps of 512 seeds, when its time ran out on an overloaded host. It lacked three things that Halograph has: an exact precomputed first aggregate, a node order with locality, and work for all cores that needs no fine-grained synchronization. They were added together, so their gains were not measured apart.

| 16 processes, fanouts of 25, to 93.2% on 5 million nodes | Steps | Time |
|---|---|---|
| 256 seeds each, learning rate 0.01 | 700 | 48.5 s |
| **128 seeds each, learning rate 0.02** | 550 to 650 | 23.0 to 27.7 s |

Only these two settings were tried, so it may get faster still. Halograph at the same learning rate passes that accuracy between steps 200 and 225, at about 24 s. Sampling sees each training node about once, whereas whole-graph training makes 200 passes, and Halograph's kernels only make up for that. Its case is the graph that fits no host.

## Sampling against the whitened optimizer

The peer then got what helps Halograph's Adam: a warm-up, beta2 of 0.95, a weight average and evaluations every 20 steps. At rate 0.05 it reaches the higher target of 93.8% in 18.9, 21.8 and 51.7 s. The slow seed needed 1,060 steps. Five other settings, including 32 processes, were started with jemalloc preloaded and gave no result, because DGL's sparse product crashes with it. So only one setting was timed.

The whitened job needs 8.0 to 12.2 s with as many processes. A factor of 5 would be 4.4 s, but its fastest 48 steps alone take 6.3 s, and the rest 1.7 s. Evaluating every 12 steps wastes 6 steps on average, and stale rows cost a few more: synchronous runs stopped at step 36 in two of three seeds.

Adam's rate was tuned on 1 million nodes. Steps to 94% were 149 at 0.025, 123 at 0.04, 92 to 103 at 0.06, about 90 at 0.09 and 81 to 87 at 0.13; 0.2 was unstable.

### Twelve settings

The peer then got a rate that falls as 1 / step, and glibc settings that keep freed memory. Each setting ran once, with seed 7 and a limit of 16 s on the training. Those with 16 processes ran in pairs on the two halves of one host, which slowed their steps by a fifth or more, so most reached the limit and were ranked by their accuracy.

| Processes | Seeds each | Rate | Falls from step | Fanouts | Averaging rate | Seconds | Steps | Exact accuracy |
|---|---|---|---|---|---|---|---|---|
| 16 | 128 | 0.05 | never | 25, 25 | 0.1 | 20.0 | 280 | 93.52% |
| 16 | 128 | 0.05 | 200 | 25, 25 | 0.1 | 20.0 | 280 | 93.48% |
| 16 | 256 | 0.09 | 120 | 25, 25 | 0.15 | 18.5 | 160 | 93.30% |
| 16 | 128 | 0.09 | 120 | 25, 25 | 0.1 | 18.6 | 260 | 93.48% |
| 16 | 64 | 0.05 | 250 | 25, 25 | 0.05 | 17.8 | 360 | 93.67% |
| 16 | 512 | 0.12 | 100 | 25, 25 | 0.2 | 19.9 | 100 | 91.12% |
| 16 | 64 | 0.05 | 250 | 10, 25 | 0.05 | 18.1 | 480 | 93.61% |
| 16 | 64 | 0.05 | 250 | 40, 40 | 0.05 | 18.1 | 440 | 93.75% |
| **16** | 64 | 0.05 | 250 | 40, 40 | 0.025 | 18.0 | 460 | 93.82% |
| 16 | 64 | 0.035 | 375 | 40, 40 | 0.05 | 15.5 | 380 | 93.50% |
| **32** | 32 | 0.05 | 250 | 40, 40 | 0.025 | 13.0 | 440 | 93.71% |
| 32 | 64 | 0.065 | 187 | 40, 40 | 0.0325 | 15.7 | 380 | 93.95% |

With 16 processes the peer's median fell from 21.8 to 14.5 s and the whitened job's from 9.0 to 6.9 s, though not on the same host, so the ratio fell from 2.4 to 2.1. A factor of 5 would now be 2.9 s. Set-up, evaluations and results take 1.3 s or more, which leaves 16 steps of 100 ms. The model passes the target near step 41, and the forecast stops the job up to 9 steps later.

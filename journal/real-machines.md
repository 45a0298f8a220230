# The main job on 64 one-core machines

## Setting

64 one-core virtual machines (Zen 5, AVX-512 BF16) on shared hosts, each capped at 400 Mbit/s, with a 2 ms round
trip. Their network is a user-space tunnel that runs on the same core as the worker. 20 million nodes, 352 million
edges, hidden 32. The figures here are single runs; medians of the same build differed by about 5%.

## The first run was five times slower than expected

The kernels alone take 50 to 65 ms per step on a quiet machine, so the guess was a 75 ms step. The first build that
could do the job (commit 007ccec, tag `baseline`, plus a few unrelated commits) took 373 ms per step and 182 s in
all, and 345 ms uncapped. So the cap was not the cause.

| Probe | Result |
|---|---|
| Kernels alone, on all machines at once | 50 ms on the fastest, 62 ms median, 116 ms near the slowest |
| Profile of a median machine, per step | 96 ms training thread, 64 ms tunnel and network thread, the rest idle |
| Messages per step | 126 of rows and 21 of the all-reduce, which makes 0.4 ms of CPU time each |

## Fewer messages: 400 to 265 ms

Every neighbor had rows in every phase, so each step sent two 7 KB frames to each of 63 peers.

| Option | Messages of rows | Bytes | Outcome |
|---|---|---|---|
| Relay over 2 hops | 28 | 1.75 times | Not built: it gives up the 40-fold reduction of bytes |
| One round for both directions | 63 | same | Not built: half the gain, and the embeddings would queue ahead of the all-reduce |
| **Fewer phases per owner, and no empty frames** | about 25 | same | Built |

Together with corking the TLS records of one message, this cut the network's share from 64 to 22 ms on a median
machine and the step from 400 to between 259 and 270 ms. The two changes were not timed apart.

## What remains is the slowest machine

Timestamps around the all-reduce on every worker, medians over 100 steps of 263 ms:

| | Median worker | Slowest worker of each step |
|---|---|---|
| CPU time of the training thread | 93 ms | 175 ms |
| Time until the all-reduce | 120 ms | 251 ms |

The all-reduce takes 11 ms after the last worker enters it. The slowest worker changes from step to step: the most
frequent one was slowest in a third of them. Weights are synchronous, so each step pays for the worst of 64 draws
of the hosts' noise, and neither staleness nor moving work removes that.

## A wrong guess: retransmission timeouts

One machine counted 181 TCP timeouts and 3,584 loss probes in about 2,500 steps, which suggested that 200 ms
timeouts stall steps. They do not:

| Minimum timeout | Congestion control | Median step | 75-step job |
|---|---|---|---|
| 200 ms | BBR | 277 ms | 32.8 s |
| 10 ms | BBR | 270 ms | 32.3 s |
| 10 ms | CUBIC | 295 ms | 33.9 s |
| 200 ms | CUBIC | 273 ms | 31.9 s |

Halograph leaves both settings to the system.

## Noise triggered moves

With the first straggler policy, an undisturbed job moved work four times. Each move cost about 7 s and the median
step improved only from about 262 to 242 ms, for 157 s in all. The policy measured its gain against the median
worker, but after a move the next slowest worker sets the pace.

# The main job on 64 one-core machines

**Superseded** by [modes-on-machines](modes-on-machines.md) and [hundreds-of-machines](hundreds-of-machines.md).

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

After the policy was changed to compare with the next slowest worker, an undisturbed default run made no move. A
machine left with a third of its core was not moved either: the job took 144 s, and 136 s with rebalancing off, so
the difference between those two is noise. On this fleet a threefold slowdown of a fast machine hides in the tail.

## The baseline

The tag `baseline` is commit 007ccec300cc. Its first run on such machines is the one above: 182 s. That run used
the generator before its class signal was weakened, with the same edges, so its time is comparable and its accuracy
(99.3%) is not. It also preceded the guard. The later default runs took 125 and 118 s, 1.5 times faster; the runs
were 45 minutes apart and did not alternate. So the comparison was repeated.

### Alternating with commit 239685d

64 new machines, capped at 400 Mbit/s, each ran one worker of each build. The idle worker used about 0.5% of the core.
Both builds read one dataset, which 239685d generated and prepared, so `baseline` also gains from any change to the
shards. Each build chose its own partition map, with a load imbalance of 1.042 and 1.007. Two uncapped 2-step jobs
filled the dataset caches first, in 28.5 s and 23.0 s. The table has every other job, in the order in which they ran.

| Build | Job | `job_seconds` | Median step | p99 step | Sent | Moves | Validation accuracy | `weights_digest` |
|---|---|---|---|---|---|---|---|---|
| `baseline` | Default | 188.9 | 359 ms | 2,106 ms | 46.3 GB | 2 | 93.80% | fb6cd849 |
| 239685d | Default | 131.4 | 277 ms | 589 ms | 38.3 GB | 0 | 93.80% | 0770f29d |
| `baseline` | Default | 218.2 | 401 ms | 2,316 ms | 55.8 GB | 5 | 93.85% | 37787c68 |
| 239685d | Default | 135.5 | 295 ms | 546 ms | 38.3 GB | 0 | 93.80% | 0770f29d |
| `baseline` | Default | 189.8 | 379 ms | 2,065 ms | 47.7 GB | 3 | 93.60% | 295ccd22 |
| 239685d | Default | 118.0 | 252 ms | 425 ms | 38.3 GB | 0 | 93.80% | 0770f29d |
| 239685d | Fresh, 40 steps | 31.0 | 586 ms | 1,448 ms | 18.8 GB | 0 | 65.37% | af2af189 |
| 239685d | Synchronous, 12 steps | 35.7 | 2,484 ms | 3,158 ms | 34.1 GB | 0 | 34.69% | 611f2aa6 |
| 239685d | Default, uncapped, 100 steps | 31.2 | 247 ms | 1,278 ms | 11.8 GB | 0 | 70.61% | 9019af6c |
| 239685d | Fresh, uncapped, 100 steps | 63.4 | 580 ms | 1,150 ms | 41.1 GB | 0 | 69.68% | 24eeb845 |

Fresh is `--staleness 0 --wire-bits 4 --precision bf16`, and synchronous is `--staleness 0 --precision fp32`.

| `phase_seconds`, medians of the three default jobs | Load | Setup | Restore | Steps | Evaluation | Snapshot | Results |
|---|---|---|---|---|---|---|---|
| `baseline` | 1.0 | 10.8 | 3.3 | 159.6 | 14.1 | 1.3 | 0.0 |
| 239685d | 0.5 | 2.2 | 0.4 | 118.3 | 6.4 | 0.4 | 3.1 |

The job is 1.44 times faster by the medians, and 1.44, 1.61 and 1.61 times in the three pairs. The median step is
1.37 times faster. `baseline` has the [first straggler policy](#noise-triggered-moves), and each of its moves repeats
the setup, reads new shards from the HTTP server and changes the digest.

239685d was slower here than commit 16f2dc3 had been on other machines (115 to 119 s). The two send the same bytes
and export identical `model.safetensors` files, whose accuracy the independent forward pass confirmed. The three runs
here differ by 15% among themselves, which points to the machines, but the two commits never ran side by side. The
other accuracies in the table are the jobs' own reports.

Against the default's median of 277 ms, a synchronous step takes 9.0 times as long and a fresh one 2.1 times; on the
earlier machines it was 11.9 and 2.9 times. Those two jobs ran once each, right after the default job of 252 ms.
The p99 step is 1.7 to 2.1 times the median, so it still misses the target of 1.5. Removing the cap changed neither the
default nor the fresh step by more than the noise.

## 1,000 machines

998 workers finished the job at the first attempt, in 74.5 s, and again with a power loss, with the same digest.
The estimate for a step had been about 15 ms: 4 ms of kernels and eight rounds of 1.3 ms. It measured 135 to 144 ms.
Busy time was 16 ms at the median, 22 ms at the 90th percentile and 68 ms on the busiest worker, and the median
round trip was 3 ms, with 26 ms on the worst worker. Per-round times were not recorded, so attributing the rest to
the slowest machine of each round is an inference from the 64-machine trace.

Planned then, in order of expected gain. The second proved [needless](partition-maps.md), and the others are [below](#920-machines).

1. Forward the second and third hop of the relay during the all-reduce. Today they run at the start of the next
   step, on the critical path.
2. Split a hub's in-edges, so that its neighbors' owners send partial sums. One hub has 55,000 halo rows, where the
   typical partition has 7,600.
3. Keep connections and the survivors' layouts across generations, for the 7.5 s recovery.

The first job on those machines spent 24 s reading the dataset from one HTTP server; later ones used their caches.

## The floor that the machines set

To separate the product from the fleet, all 64 machines ran `model_step --nodes 312500` at once, with no network, and
logged every step. Replaying those logs with a barrier gives the step of a trainer whose communication is free:

| Kernels alone | Step |
|---|---|
| Median machine | 69 ms |
| Slowest of 8 | 96 ms |
| Slowest of 64 | 123 ms; p99 182 ms |

So free communication would give 78% efficiency from 8 to 64 machines at best, and a p99 of 1.48 times the median.
A real job is further off, because a few machines lose much more time once they also sleep and use the network. In one
job the worst of them had 47% of its non-idle time stolen by its host, the median machine about 3%. Eight machines
were the slowest in 70% of the steps, and the set changed within minutes.

With the new collectives, CUBIC, paced checkpoints and that period's kernel changes together, three alternating pairs
of runs took 115 to 119 s instead of 121 to 133 s. The median worker's network thread fell from 9.7 to 7.7 ms per
step. Efficiency from 8 to 64 machines did not improve (39%), nor did the p99.

## 920 machines

The second attempt asked for 1,000 machines, and 78 of them did not start. It had the
[new collectives](collectives.md#on-real-machines-messages-cost-more-still): 15 messages per worker and step instead
of 72, and the relay off the critical path. The estimate was 50 to 70 ms. It measured 125 ms, against 135 to 144 ms on
another set of machines before. Half of the workers' per-step logs were collected:

| Per step, medians | |
|---|---|
| Processor time of the training thread | 8.3 ms |
| Time until the all-reduce: median worker, 90th percentile | 10.4 ms, 17.5 ms |
| The same, slowest of 8, 64, 233 and 466 workers, without its waits for rows | 19, 34, 52 and 64 ms |
| Processor time of that slowest worker's training thread | 10.8 ms |
| The shortest all-reduce among the workers | 43 ms |

The typical worker no longer waits for rows, and is busy for 11 ms instead of 16. But in every step some machine stands
still for 50 ms or more, and the same stalls hit the 184 machines inside the two trees. The slowest worker alone takes
longer than the target of 61 ms, a quarter of the step on 64 machines. No collective can remove that while weights are
synchronous. Leaving out the worst 5% of the machines would bring the slowest worker down to 37 ms.

One job switched between these variants every three steps, for 24 measured steps each:

| Variant | Median step | Slowest worker | Processor time of the network thread |
|---|---|---|---|
| **As built** (measured twice) | 127, 127 ms | 61, 63 ms | 2.8, 2.7 ms |
| All-reduce in 10 slices, as before | 148 ms | 57 ms | 4.1 ms |
| All-reduce in 1 slice | 127 ms | 56 ms | 2.5 ms |
| Groups of 31: two levels | 120 ms | 69 ms | 2.6 ms |
| Groups of 6: four levels | 117 ms | 61 ms | 2.8 ms |
| Relay over all partitions, as before | 134 ms | 76 ms | 4.1 ms |
| Relay in 2 hops | 144 ms | 86 ms | 3.5 ms |
| Yielding after forwarding a result | 123 ms | 59 ms | 2.7 ms |
| Training thread at a lower priority | 115 ms | 62 ms | 2.8 ms |

The mean steps of the built variant and of all that seem faster lie between 127 and 131 ms, so none was adopted.

Set-up from warm caches fell from about 5 s to 2.1 s. After a power loss, the next step ended 4.9 s after the
detection; it had taken 7.5 s. The last worker received its assignment only 2.9 s into that. Each
assignment held the partition map twice, so a flag has since replaced the second copy. That was not timed again.

A job that starts with one machine missing shifts every later partition to another machine, which makes most dataset
caches useless: that start took 14 s instead of 2.

## Faults

Ten machines with three coordinators ran two concurrent jobs on a million nodes through 106 power losses, pauses and
cuts, seven of them of all machines at once. The checker saw 52 recoveries and 7 moves, and no violation of the five
promises. It did fail the run: a job that was `recovering` had an empty `reason` in 4,351 replies. The same check on
one host had found that, and the fix was committed while this run was under way.

The check was repeated after the fix, at commit 1202d1b, on ten new machines and 300,000 nodes: 101 faults, 18 jobs
and 40 recoveries. Every waiting job gave a reason, and all 17 jobs that kept their partition map matched the
undisturbed digests. With the default clock tolerance of 50 ms the checker reported six replicas as deleted too
early, all on one machine and by 0.4 to 11 ms. That machine's log also showed generations starting up to 22 ms
before the leader had ordered them. A round-trip measurement then put its clock 101 ms behind the recorder's, and the
others' 43 to 72 ms behind. With the measured tolerance, 102 ms, the same records have no violation. Measure the
clocks before such a run. An independent review shifted each machine's records by its offset and found no violation
even at a tolerance of zero.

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

After the policy was changed to compare with the next slowest worker, an undisturbed default run made no move. A
machine left with a third of its core was not moved either: the job took 144 s, and 136 s with rebalancing off, so
the difference between those two is noise. On this fleet a threefold slowdown of a fast machine hides in the tail.

## The baseline

The tag `baseline` is commit 007ccec300cc. Its only run on these machines is the first one above: 182 s. That run used
the generator before its class signal was weakened, with the same edges, so its time is comparable and its accuracy
(99.3%) is not. It also preceded the guard. The later default runs took 125 and 118 s, 1.5 times faster; the runs
were 45 minutes apart and did not alternate.

## 1,000 machines

998 workers finished the job at the first attempt, in 74.5 s, and again with a power loss, with the same digest.
The estimate for a step had been about 15 ms: 4 ms of kernels and eight rounds of 1.3 ms. It measured 135 to 144 ms.
Busy time was 16 ms at the median, 22 ms at the 90th percentile and 68 ms on the busiest worker, and the median
round trip was 3 ms, with 26 ms on the worst worker. Per-round times were not recorded, so attributing the rest to
the slowest machine of each round is an inference from the 64-machine trace.

Not tried, in order of expected gain:

1. Forward the second and third hop of the relay during the all-reduce. Today they run at the start of the next
   step, on the critical path.
2. Split a hub's in-edges, so that its neighbors' owners send partial sums. One hub has 55,000 halo rows, where the
   typical partition has 7,600.
3. Keep connections and the survivors' layouts across generations, for the 7.5 s recovery.

The first job on those machines spent 24 s reading the dataset from one HTTP server; later ones used their caches.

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

# Updates that close on a quorum

**Superseded** by [quorum-removal](quorum-removal.md).

## The problem

On 64 shared one-core machines, a step of release 0.1.0 took 262 to 275 ms, and the median machine was idle for 57% of
it. Some machine is always two to three times slower for a few seconds, and which one changes faster than work can
move. [Delaying every gradient](weight-delay.md) had lost 12 points. A PyTorch model had shown that predicting only the
late partitions' gradients, and settling the difference afterwards, keeps the accuracy of lockstep. With measured
machine speeds and free messages, it predicted steps 1.9 to 2.1 times shorter.

## How a late partition keeps the bound on rows

With a period of S, no owner can be late at all. The plan was that a recently late partition sends each expiring phase
a second time, early, and readers hold that copy in reserve. Before building it, an event model replayed the measured
speeds of 64 machines: 70 ms of work, a 10 ms reduction, 5 ms to send and 5 ms to receive each additional phase, and a
quorum of 75% in groups of 16.

| Rows of a slow partition | Mean step | Rows sent |
|---|---|---|
| Lockstep | 202 ms | 1 |
| The fixed schedule plus early copies, if rows cost nothing | 120 ms | 1.30 |
| The same, with their cost | 135 ms; 128 with the best memory of slowness | 1.30; 1.43 |
| Only the phases that expire within its lead, remembered for 8 steps | 126 ms | 1.07 |
| **The same, remembered for 32 steps** | **122 ms** | **1.10** |
| The same, with a lead of at least 2 on every partition | 116 ms | 1.35 |

Early copies double the messages of exactly the machines that are already slow. So a slow partition shortens its own
period instead, and readers apply its frames like any others. That needs no reserve, and a barrier changes no number.
The risk was known: a period of 5 or 6 for everyone had lost up to 10 points. [The cause of that](oscillation.md) was
removed separately, and the guard can return a job to lockstep.

The price is that a partition with a lead leaves the fixed schedule. The drift predictor therefore chooses its map by
each group's version instead of its phase. The curvature probe measures only slots whose embedding and gradient were
refreshed in the same steps, and the sum is extrapolated from the partitions that have any.

Already this model says that the quorum alone gains at most 1.7 times once rows cost time.

## Where the predictions are kept

| Option | Result per update | With no late pass | Moving an owner |
|---|---|---|---|
| Each worker sends its gradient minus its own prediction | Two vectors: residuals on time, and late ones | Differs from lockstep by rounding, and the running total drifts | Free |
| **The slice's owner keeps its members' latest gradients** | One vector | The bits of lockstep | One message of 16 slices |

The second predicts from the group's own 11 or more partitions instead of all of them. It lets `digest_comparable` stay
true for a job that nothing disturbed. Checkpoints need no predictions: the first update of a generation is a barrier.
Only a replay saves each partition's last gradient, because its record may have late passes right after a checkpoint.

## On 64 real machines

Main job, 400 Mbit/s, 100 to 200 steps, one run each; repeated runs differ by about 3%. "Step" is the mean without
evaluations. The first four rows ran on one set of machines and the others on another.

| Build | Quorum | Step | Median pass |
|---|---|---|---|
| bf16 | Lockstep | 208 ms (median) | |
| bf16, groups of 8 | 70% | 176 ms (median) | |
| int8 | 70% | 157 ms | 93 ms |
| int8, a lead of 2, fewer owners per phase | 55% | 140 ms | 95 ms |
| [A third of the rows](first-layer-halo.md), shared connections | Lockstep | 145 ms (median) | |
| The same | 70% | 121 to 127 ms | 76 to 79 ms |
| The same | 55% | 118 ms | 80 ms |
| Groups of 16, kernels 7% faster | **70%** | 112 ms | 72 ms |
| The same | 65% | 115 ms | 73 ms |
| The same | 50% | 105 ms | 73 ms |

At 50%, 41% of the passes are predicted instead of 21%, for 6% of the time, so the default stays at 70%: 12 of 16.

What remains of a 112 ms step: the median pass takes 72 ms, of which 56 are the training thread's. The kernels alone,
run on all machines at once, took 44 ms on the median one and 31 on the fastest. The twelfth pass of the slowest group
ends after about 89 ms. The three hops of the reduction then take 14 to 21 ms, in which a decider sends 18 messages of
21 KB on one core.

- **A wrong guess: a lane of its own.** The quorum first had separate connections, like the all-reduce, and an owner
  moved whenever it was late. One step in five then took 70 ms longer, which fits the 14 TLS handshakes of a new owner.
  It now uses the row connections, and an owner moves only when it is slow much more often than another member. Those
  steps disappeared, in the same run that halved the rows, so the two gains were not timed apart.
- **No gain:** a minimum lead of 1 or 2 on every partition (127 and 123 ms against 121), which removes the waits for a
  partition that is slow for the first time but sends up to a fifth more rows. A 100 ms time slice or `SCHED_IDLE` for the
  training thread (124 and 124 ms), meant to let the quorum thread preempt it sooner. Half as many owners per phase
  (153 against 158 ms), which would also have changed the layout of stored caches.
- **The fleet's noise is mostly per step, not per machine.** A machine's mean processor time per pass was 48 to 79 ms,
  while within one step the passes took 32 to 105 ms. So over 99% of the passes are computed, and few are skipped.

## Where a step's time went

Every worker then logged its events in jobs of 100 steps, on a third set of 64 machines. Each variant ran once, and
runs differ by about 2 ms. A pass took a median of 49 ms of processor time.

| Variant | Mean step | Median pass |
|---|---|---|
| Rows leave in the middle of the pass | 104.3 ms | 63 ms |
| **Rows leave after the gradient; results go first to the member that arrived last** | **100.6 ms** | 55 ms |
| That with a lead of at least 1 everywhere | 99.9 ms | 56 ms |
| That with gradients and results in bf16 | 100.1 ms | 56 ms |
| That with half as many owners per phase | 99.0 ms | 55 ms |
| That with 2 groups; with 6 | 103.2; 102.5 ms | 57; 54 ms |
| That with a quorum of 50% | 91.6 ms | 58 ms |

The guess had been that sending in the wait saves 10 ms. But the early partitions' rows now interrupt exactly the passes
that complete the quorum. Of the 100 ms, 70% of all passes had ended after 66. The slowest of the four groups added 11,
waits for expiring rows another 11, and the three hops 14.

An event model replayed those pass times. It gave 103.7 ms with 12 ms of such waits, and 95.6 ms at 50%, so it was used to
choose the next changes. The first column has 22% shorter passes. In the second, two of the otherwise equal machines are
three times slower, a new pair every 2 s, and lockstep takes 264 ms.

| Rule, in the model | Measured machines | A slow pair |
|---|---|---|
| A delay raises the lead by 1 | 85.9 ms | 177 ms |
| And a late partition has a lead of at least 3 | 82.9 ms | 145 ms |
| **And a delay raises the lead by 1 per half step** | **83.3 ms** | **120 ms** |
| A lead of at least 1 everywhere, and one more while late | 81.6 ms | |
| The same with one quorum over all groups | 78.2 ms | |
| A late partition has a lead of 3, and 11 of 16 suffice | 80.4 ms | |

- A new lead takes effect one pass later, so raising it by 1 made a suddenly slow machine delay three updates in a row.
- A lead everywhere would blind the guard: the curvature probe and the predictor's scores need partitions on the fixed
  schedule. On these machines 22% of the passes were.
- One quorum over all groups needs about 30 more messages per step on each decider, which the model does not charge. It
  gains little more than a smaller share does, so it was not built.

A fourth set of machines checked those changes, in jobs of 125 steps whose passes took 43 ms of processor time. The default ran
twice, and its two results show the noise.

| Variant | Mean step, with deferred evaluations |
|---|---|
| The new rules for the lead | 96.9, 100.6 ms |
| The old ones | 103.1 ms |
| 11 of 16 suffice; 10 of 16 | 96.9; 95.3 ms |
| Early partitions hold their rows until 80% of a step has passed, except those for deciders | 96.5 ms |

Neither of the last two rows is clearly outside the noise, so neither was kept. A smaller share raises the leads, and the added
rows slow the slow machines most. The kernel's counters put the network at 0.25 ms per packet and 25 ms per MB sent and received,
or 18 to 21 ms per step, three quarters of it in the tunnel. Half as many owners per phase cut the packets from 33 to 23 and
that time by 2.5 ms. Only int8 jobs do so, since the stored caches of the others would no longer fit their layout.

On one host with AVX2, with two of 24 workers three times slower and a new pair every 2 s, the new rules for the lead, later
rows and deferred evaluations together shortened the job from 73.9 to 75.3 s to between 64.1 and 65.3, in three alternating runs.

Sending rows after the gradient was first unconditional. With 24 equal workers on that host, a quorum's step then took 115 ms against
107 in lockstep, with under 1% late passes. The likely cause is that the rows queue ahead of the deciders' messages. They now leave late only while a neighbor is late.
That did not close the gap: in three more alternating runs, the median steps were 112 to 116 ms against 108 to 110, with 1 to 13% late passes.

## Why relayed jobs stay in lockstep

A relayed round needs every partition's previous hop, so it is a barrier of its own. At 1,000 partitions a worker has
125 neighbors per phase. None of these was built; the figures are estimates from 0.4 ms per message and the 50 ms stalls
that some machine has in every step.

| Rows under a quorum | Estimated step |
|---|---|
| Direct, which an explicit `--quorum` does | 125 messages, 50 ms, before the slowest quarter is counted |
| Through the deciders | 1 MB over three hops on the critical path: over 100 ms |
| Relayed in the background, visible two steps later | About 60 ms, but at ages of 3 or more and a period of 3 to 4 |

## Results

[Benchmarks](../docs/benchmarks.md) has the final figures. The prediction from replayed machine speeds was 1.9 to 2.1
times lockstep, and it was wrong. With the same rows in both, the median step fell from 208 to 176 ms in bf16, and from 145
to 109 ms in int8. The pass that completes a quorum and the reduction's hops, both timed above, explain that step.

A replay first refused every export of a best model. That also refused each default whitened job, whose result is its
best model. The outside check found it.

## Checks

The unit test recomputes the sum over all updates from the definition, in doubles. The simulation replays every job's
record without faults, and matches the passes that it saw computed with those that joined. A gradient that is zeroed or
doubled on its way to the decider is caught by that replay.

## The main job over this work

Each row is three seeds on its own set of 64 machines.

| Commit | Default | Lockstep | 0.1.0 |
|---|---|---|---|
| adae2cd | 58.7 to 61.6 s | 82.3 and 86.5 s, exchanging point 0 | 128.1 to 131.4 s |
| e39e22f: shorter kernels, the new leads, deferred rows and evaluations | 47.0 to 47.8 s | 57.7 to 62.1 s | 113.2 to 123.4 s |

The estimate for the second row had been 43 s. Halving the owners per phase showed no gain in it: a job without that change took
47.0 s on yet another set.

**What remains.** Three times the speed of 0.1.0 would need a mean step of 80 ms instead of 100. [Event logs](#where-a-steps-time-went) from other sets of these machines show 45 ms of processor time per step in the training thread and 20 in the network. The slowest machines need twice that, so the pass that completes the last group's quorum ends after 77 ms. Waits for expiring rows add about 5 ms, the reduction's three hops 14, and checkpoints the rest. Steps also contain the evaluations that are deferred.

Loading, set-up and results take 5.5 s. They move 50 MB per worker and wait for the slowest machine. A spare without the dataset must download 113 MB. The move after the power loss was away from two workers that were over five times slower for some seconds; the cause is unknown.

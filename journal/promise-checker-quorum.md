# Checking release 0.2.0 from outside

**Superseded** by [quorum-removal](quorum-removal.md).

## Problem

[The checker](promise-checker.md) judged promises 2 and 3 by comparing a job with the same job without faults. Under a
quorum the two differ from the first late pass, usually at step 2. The additions below were written from the documents.
The source was read only to explain failures.

## Design

| Question | Options | Choice |
|---|---|---|
| The reference of a quorum job | A lockstep run within a tolerance, or the job's replay | **The replay**, on a temporary cluster that no fault reaches. Every history line and the predictions must be equal. It also covers lockstep jobs after a move or a cache rebuild, whose later steps had no check. |
| Is each pass settled once? | Trust the record, or match it with the row traces | **Match.** A replay follows the record, so it would repeat a lost pass. Each traced pass of a surviving step must be in the record once, and each recorded pass in a trace, with its phases. |
| How to make passes late | The host's noise, or slowed workers | **Two of eight workers run a quarter of the time.** A lock keeps their SIGCONT from ending an injected pause. |

Eleven more falsified records must be reported, among them a lost and a doubled settlement. The replay runs the same
arithmetic as the job, so neither check sees a settlement with a wrong value. That is left to the unit tests.

## The promises

[guarantees.md](../docs/reference/guarantees.md) lists those that the checker judges, with 27 checks. These others are outside its records:

| Promises | Checked by |
|---|---|
| Files, commands and Python calls of 0.1.0 keep working | [The upgrade](#the-upgrade) |
| Cancelled, extended, shrunk and early-stopped jobs can be replayed | Seven single cases |
| Times of detection, failover, exclusion and backoff; the queue's order; when work moves; drains and cancellations lose no step | The simulation and the end-to-end tests only |
| Tokens, roles, TLS, rotation, request limits and dataset roots; exports are verified and atomic; an export keeps its step | The end-to-end tests only |
| Importers refuse ambiguous input; `prepare` is deterministic and within its memory limit; weights load in PyTorch Geometric | The end-to-end tests only |
| Speed, memory, and accuracy on other graphs | The benchmarks only |

## What it found

| Fault | Found by | State |
|---|---|---|
| **An int8 job computed a wrong step after a recovery.** A pass that was aborted while it waited for rows left its tiles' scales in the surviving worker. One loss was 0.00132 instead of 0.00086, and `digest_comparable` stayed true. | One replay of 26. The traces had that pass in two generations, and only one survivor's frames differed. | [Fixed](int8.md#a-wrong-result-after-recoveries) by ae9e6d8 |
| `train --resume-from` refused every checkpoint of 0.1.0, because of `warmup_steps` | The upgrade | Fixed |
| The replay of a cancelled job with a cosine schedule failed at step 2 | A single case | Fixed |
| `build_commit` in `summary.json` was the exporting client's, although a replay needs the workers' | A test whose binary was rebuilt while it ran | Open |
| A fix that refused to replay an export of the best model also refused every default whitened job | A single case, repeated | Fixed |
| The changelog had no upgrade step for the quorum and for int8 | Reading | Fixed |

A run of int8 jobs in lockstep had passed with 28 recoveries, because stale jobs rarely wait inside a pass. With
`--staleness 1`, 6 of 14 recoveries were wrong, so that setting is now a test. The first guess, a skipped pass before
the checkpoint, was wrong: a restore in new processes equalled the uninterrupted job.

## Runs

All but one shared a 32-core host with a load average of 50 to 200. Each has two concurrent jobs.

| Commit | Workload and settings | Seed | Faults | Jobs | Recoveries | Moves | Verdict |
|---|---|---|---|---|---|---|---|
| 00b6b04 | `quorum`, int8, whitened | 0 | 5 | 5 | 4 | 1 | Passed |
| 00b6b04 | `quorum` | 61 | 59 | 61 | 30 | 2 | Passed |
| 00b6b04 | [Real machines](#real-machines) | | 42 | 18 | 16 | 2 | **Failed**: one job never started |
| 8a07243 | `small`, int8, AdamW | 62 | 60 | 79 | 28 | 1 | Passed |
| 8a07243 | `unstable`, which 0.1.0 failed | 41 | 62 | 65 | 40 | 2 | Passed |
| feac586 | `quorum`, int8, hidden 192 | 64 | 61 | 26 | 40 | 8 | **Failed**: one replay differs |
| 5649663 | `small`, int8, S = 1, only kills; two runs | 0 | 14 | 21 | 14 | 0 | **Failed**: six digests differ |
| ae9e6d8 | The same | 0 | 17 | 28 | 11 | 0 | Passed |
| ae9e6d8 | The same, whitened | 1 | 18 | 29 | 14 | 0 | Passed |
| ae9e6d8 | `quorum`, int8, hidden 192 | 64 | 61 | 27 | 35 | 15 | Passed |
| ae9e6d8 | `heavy`, whitened, S = 2 | 66 | 18 | 16 | 9 | 1 | Passed |
| d46d298 | `small`, int8 | 70 | 52 | 69 | 31 | 2 | Passed |
| d46d298 | `quorum`, AdamW | 71 | 55 | 58 | 33 | 2 | Passed |
| d46d298 | `quorum`, int8, whitened | 72 | 53 | 44 | 36 | 2 | Passed |

`long`, `damped` and `wide` were not run.

### Real machines

21 one-core virtual machines were workers, three of them also coordinators, with a failure timeout of 4 s. Jobs of 16 workers
trained 2 million nodes with the default quorum and int8, with Adam or the whitened optimizer. Jobs of 4 workers trained
400,000 nodes, with AdamW and int8 in lockstep, or GCN with `--quorum 0.6`. The faults were 16 power losses (4 of all machines, and 6
with an emptied disk), 9 partitions, 3 pauses, 7 slow or full disks and 7 slowed processors.

The failure is the set-up's. A synchronous reference held the 16 workers for nine minutes, so the recorder cancelled a job that had
been queued for 300 s, and only two 16-worker quorum jobs met faults. Every other check passed: 10 replays, 1,208 pieces on two machines,
and 17 jobs at most 0.12 points behind synchronous training. The clocks drifted by up to 42 ms; each machine's mean offset was applied,
with a tolerance of 5 ms. The run preceded the int8 fix. [The final check](promise-checker-final.md) repeated it.

### The hour

`soak --seed 52` at 14b0b41, one job in lockstep and bf16, had 559 faults, 175 recoveries and 21 moves. All 217,400 steps had the
undisturbed digest, and all 46 resource series passed. These are the peaks on the machine that is never restarted:

| | First half | Second half |
|---|---|---|
| etcd's memory | 97 MB | 98 MB |
| etcd's directory | 132 MB | 133 MB |
| The coordinator's memory | 61 MB | 62 MB |
| The worker's memory | 72 MB | 78 MB |
| The worker's disk | 13 MB | 23 MB |

## The upgrade

Release 0.1.0 made three datasets, six models with checkpoints, two archives, five interrupted `train` directories and a
cluster of seven jobs: two finished, one cancelled, one queued and three running. One of those had 16 workers, and the guard
had made one fresh. All of them open and continue at d46d298.

- Earlier history lines are unchanged, and scores from `predict` and `load_model` are within 0.0001 of the old ones.
- A synchronous job that continues from step 60 has the digest that 0.1.0 gives.
- An interrupted `train` of GIN or of hidden width 128 is refused until the changelog's flag is passed. The error names it.
- Jobs that finished under 0.1.0 have no best metric in `list`.
- `digest_comparable` stays true across an upgrade, although a stale job's weights depend on the step of the upgrade.

Of 195 end-to-end tests of 0.1.0 for its commands and Python calls, 187 pass with 00b6b04. Five failures are changes with an
upgrade step, one is a reworded error, and two use a proxy that forwards only GET.

## Review of the changed fault tests

| Change since b170605 | Finding |
|---|---|
| `PlainEtcdRollsBackFrom20To10` waits for the cluster version | As strict: only the set-up changed. |
| `test_bytes_damaged_in_transit_are_never_exported` | Stricter: the same assertions, for a worker and for the leader. |
| `test_real_cluster` | Stricter: it asserts the certificate's name, and that workers cannot reach etcd. |
| The simulation's update checker | Stricter: lockstep jobs must have an empty record, and passes are matched. Five new kinds of fault change what each old seed draws. |
| The simulation's lasting faults | Stricter: a job that can shrink may no longer stall. |
| The damping check allows a ramp | As strict: the first nine factors must have exact values. |
| `unstable` sets `layer_norm` to false | As strict: that keeps the model that failed. The job now has a ramp and averaging that its reference lacks. |
| `AFailedRunLeavesTheWorkerUsable`, `UsesShardsThatItReadAheadOfAMove` | As strict: exact expectations of the new behavior. |
| The three crash-loop tests clear the worker's faults before each crash | **Weaker.** One worker that keeps crashing is bounded only with `--rebalance off`, and no longer under default settings. |
| `SurvivesMutatedRequests` counts the first job's pieces instead of all files | **Weaker.** A piece stored under a mutated job ID can pass. |
| The straggler tests lose `StragglerMustBeSlowerThanTheNextSlowestWorker` and the case of a long move | **Narrower**, because both rules were deleted. The recorded traces of noisy machines have their old limits. |

The three crash-loop tests no longer change the leader's state. In the first, a default job crashes its last partition's worker in every generation, through exclusions and shrinking, and must crash exactly 13 times in an hour; it also runs with spares and with failovers. The other two have their original crashes and assertions, and wait for a worker's faults to expire where its third would exclude it.

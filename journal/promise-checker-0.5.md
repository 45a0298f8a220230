# The first check of release 0.5.0

## Problem

Corrected rows, moving blocks, averaged weights, forecasts, batches and node embeddings are new. A model that wrote none of their
code listed the promises from the documents, and read [the checker](promise-checker.md) for what it could not report.

## The new promises

| Promise | Before | Now |
|---|---|---|
| With `--blocks N`, no placement, move, shrink or resize changes a bit | Checked for `--workload main` | Also for `forecast` and `batches`. The report counts the moved blocks |
| Node embeddings are never lost, or mixed with another step's weights | No digest covers them, and the recorder did not read their files. Wrong embeddings of the best model would have passed | Both files must equal the undisturbed run's, or the replay's |
| A saved step has a piece for every block | The expected count came from the manifest itself, so one without its last block passed | It comes from `blocks`, if the job has that setting |
| The result is the average, or the last weights if they are better | The exported model was compared only with its own summary | Also with the undisturbed run's |
| A forecast keeps promises 1 to 4, and its best model has the lowest error | The checks required an accuracy, so no forecast could be checked | They use the job's selection metric. Promise 5 stays undecided, because a point has no meaning for an error |
| Batches follow from the seed and the step | No workload | `--workload batches` |

Four more falsified records must be reported.

## Runs

Each has two concurrent jobs on five simulated machines, a failure timeout of 6 s and `HALOGRAPH_RANDOM_MOVE_SEED=5`. Up to two runs
shared one core, at a load average of 40 to 130. Commit 1585e6ca also moved blocks between keyframes, which 9a199572 no longer does.

| Commit | Workload | Seed | Faults | Jobs | Recoveries | Moved blocks | Equal step digests | Violations |
|---|---|---|---|---|---|---|---|---|
| 1585e6ca | `small`: mixed, 9 blocks, batches of 1,024 | 901 | 9 | 10 | 6 | 2,170 | 3,000 | 0 |
| 1585e6ca | `forecast` | 902 | 19 | 26 | 12 | 1,357 | 2,080 | 0 |
| 1585e6ca | `embeddings`; one cache rebuild | 903 | 19 | 24 | 14 | 0 | 2,809 | 0 |
| 9a199572 | `batches` without batches: mixed, 9 blocks, 4 layers; two cache rebuilds | 904 | 24 | 22 | 12 | 408 | 4,049 | 0 |
| 9a199572 | `embeddings` with batches and 500 steps; two shrinks and two growths | 905 | 9 | 8 | 13 | 0 | 3,583 | 0 |
| 9a199572 | `batches` | 906 | 6 | 8 | 2 | 716 | 960 | 0 |

The five jobs that diverged after a cache rebuild or a new block map equal their replays.

The faults were kills, pauses, isolated machines, one-way cuts, drains, resizes, preemptions, shutdowns, old and empty directories,
flipped bits and lost caches.

Single cases, which are not in the tests. The first two ran at 1585e6ca, and the others at 9a199572.

| Case | Result |
|---|---|
| Nine jobs of 7 blocks on one worker, on three with random moves, and resumed at step 21 on another worker count. They combine embeddings, batches, pairs, forecasts, attention, the whitened optimizer, mixed precision and early stopping | The same history, weights and arrays |
| `predict` with the best and the last model of two such jobs with embeddings | The recorded validation loss, bit for bit |
| Three finished jobs with embeddings lose a piece of their results | `export` computes the same arrays again, also for `--model best` |
| Both replicas of a piece of embeddings are deleted | `data_state` is `lost`, the job stalls with that reason, and `export` fails and names the piece. The archive and an earlier export both continue to the undisturbed arrays |
| The export of a running job with embeddings | Equals its replay's arrays |

## Findings

No run violated a promise. Two reports were the checker's errors:

| Report | Cause | Now |
|---|---|---|
| 48,199 uses of rows without a frame, with batches | The checker kept the versions of rows beyond a later, shorter frame | A keyframe replaces all versions. The same records pass |
| An early export of a forecast failed | The fault passed `--scores`, which a forecast refuses as documented | It omits the flag for a series |

Node embeddings cannot be computed again, yet have two replicas where weights have five, also in a finished job. The documents say
so, but two lost disks end such a job unless it has an archive or an export.

## Not covered

- Racks, power cuts that lose unsynced writes, full or frozen disks, hung threads, the loss of the store, the five final replicas, the
  soak, and real machines. `suite` has scenarios for the three new workloads, and was not run.
- Typed graphs and captured models under faults, and pairs beyond the single cases.
- Moves by the real policy. These runs replaced it with random placements.
- An error in the embeddings' transfer to a new block map that the replay repeats. Only the accuracy would show it here.
- The embeddings of an early export, beyond the single case, and `predict --model best` of a forecast.
- Caches of 64 MiB or more, whose segments the check of manifests would report as unexpected pieces.
- Promise 5 beyond small, easy graphs.

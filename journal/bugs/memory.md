# Memory

Bug notes on memory estimates and reservations. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## Automatic threads reserved the memory of one thread

**Found by** an independent test of the clients.

**Symptom.** Without `--threads`, a worker with 3 cores peaked at 57 MB against a reservation of 52 MB. With `--threads 3`, the same job reserved 80 MB.

**Cause.** Admission estimates the memory before the job has workers, and assumed one core each. The [per-thread terms](#workers-used-more-memory-than-admission-reserved) therefore applied only to an explicit `--threads`, which all of their tests passed.

**Fix.** A submission or resumption reserves for the most threads that a choice of the known workers could give it.

**Cost and limit.** On unequal machines the reservation can exceed the need.

**Workers that join later.** A layout records the thread count of its estimate. If the chosen workers give a new job more, the scheduler marks the estimate as outdated, as after an upgrade, and the job keeps its turn until the new one arrives.

**Tests.** `test_automatic_threads_reserve_as_much_as_explicit_ones`. `test_job_submitted_before_a_worker_joins_reserves_for_its_threads`.

## Some bf16 jobs exceeded their reserved memory

**Found by** an independent test of the clients, among about 55 random job shapes.

**Symptom.** With `--precision bf16 --synchronous-steps 0`, a worker peaks above its reservation:

| Job | Ratio | Peak |
|---|---|---|
| 4 layers, 200 classes and a high cut | 1.10 | 121 MiB |
| `--embeddings`, 300 features and 90% training nodes | 1.05 | 260 MiB |

**Cause.** Both jobs peak in the fp32 final pass, for which the estimate assumed that the drift predictors' memory had returned to the system. The missing bytes match that term, and the estimate now keeps it ([plan.md](../plan.md#after-the-exact-savings)). No heap profile confirmed this.

**Test.** `test_bf16_job_stays_within_its_reservation`.

## Workers with 32-bit rows exceeded their memory reservation

**Found by** comparing `plan` with real jobs after [the defaults changed](../default-rounding.md).

**Symptom.** Four default jobs peaked at 1.12 to 1.23 times the estimate. Admission reserves 1.1 times.

**Cause.** The estimate of a stale job counted the rows of one phase. Its start-up passes send every phase, which is little only with 4-bit rows.

**Fix.** It counts those rows too. The same peaks are 0.95 to 1.07 times the estimate.

**Test.** `ResourceEstimateTest.StaleJobHasMemoryForTheFramesOfItsStartUpPasses`.

## Jobs with many outputs exceeded their reserved memory

**Found by** independent tests of the clients and of operations.

**Symptom.** With 500 labels, a worker reserved 428 MiB and used 582. With `--metric roc_auc` and 3,000 classes it used 51% more than planned.

**Cause.** The estimate had no term for the targets or for the metrics' histograms.

**Fix.** It has both.

**Test.** `test_a_job_with_many_outputs_stays_within_its_reserved_memory`, which failed before the fix.

## A model with a linear head exceeded its reserved memory

**Found by** an independent test of the clients.

**Symptom.** A two-layer GCN regression without steps, as in `predict`, peaked at 1.16 times its reservation on a graph with a high cut.

**Causes.** Admission and `plan` estimated the settings without `add_default_layers`, so they omitted GCN's default head. With `--linear-head on` and 5% training nodes, the ratio was still 1.04 to 1.08: the estimate assumed that the last point exchanges rows as narrow as the scores. Before a head, and in GAT and GINE, they have the hidden width.

**Failed attempt.** Correcting only the width left the first job's reservation unchanged.

**Fix.** Both are corrected, and the ratios are 0.67 to 0.70.

**Cost.** Such jobs reserve more: a GAT on the same graph went from 0.97 to 0.68.

**Tests.** `test_job_with_a_head_and_without_steps_stays_within_its_reservation` and `test_plan_includes_the_default_head`.

## Workers used more memory than admission reserved

**Found by** independent tests of accuracy and of the clients.

**Symptom and causes.** The estimate omitted these terms. The figures are a worker's peak over its reservation.

| Job | Omitted | Before | After |
|---|---|---|---|
| int8, or 2 layers, with a high cut | The frames of a start-up pass. With more exchanged points, those of an evaluation are as large and covered them | 1.10, 1.05 | 0.92, 0.89 |
| 4,096 features and 64 threads | The gradient sums of each chunk, and the threads' scratch memory | 2.72 | 0.80 |
| GIN or GAT with 349 classes | The layers of fp32 training, which stay allocated in the final pass | 1.31, 1.18 | 0.88, 0.95 |
| GIN without a head; GAT after its synchronous start | Matrices as wide as the scores, for fresh and for stale passes | 1.34, 1.34 | 0.68, 0.93 |
| `--staleness 64` | The predictors' samples in snapshots | 1.06 | 0.98 |
| A low cut and 80% training nodes, once stale rows begin | The last layer's second pair of matrices | 1.18, 1.28 | 0.97, 0.98 |
| One layer, 256 features and a high cut | The frames of the halo's features at set-up, up to 90 MB | 1.16 | Below 1 |
| Two layers with a head and norms; GCN at degree 400 | The head's matrices for stale passes; edge weights at set-up | 1.15, 1.09 | Below 1 |

**Wrong guess:** that int8 lacked only the final pass's exchange of point 0. It is now counted, but the peak is in training.

**Fix.** `estimate_memory_bytes` has these terms. Such jobs need more free memory to be admitted.

**Test.** `test_reserved_memory.py`.

## A model above 2 GiB was accepted and never saved

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** The job trained, failed at its snapshot, restarted from step 0 and had a healthy worker excluded.

**Cause.** The model state is one protobuf message, and admission did not bound it.

**Fix.** Admission counts every array that the state may come to hold: 7 with weight averaging, otherwise 5. That allows 74 or 104 million weights. Some short jobs above this did save in 0.2.0, and are now refused.

**Test.** `JobAdmissionTest.RefusesAModelWhoseCheckpointCannotBeStored`, which failed without the check.

## A job queued before an upgrade kept its smaller reservation

**Found by** a review of the changed defaults, and for running jobs by an independent test of upgrades.

**Symptom.** A job that 0.2.0 had queued ran with 475 MB reserved per worker. The same job, submitted after the upgrade, reserved 1,006 MB. A running int8 job used 723 MiB after the upgrade, with 648 MiB reserved.

**Cause.** Memory is estimated at submission, but automatic settings such as the precision are resolved at the first start.

**Fix.** A layout records its release. When a job that never started gets its turn, the leader first estimates a layout of another release again. A job that no longer fits stalls and says why. A job that has started continues at once, and gets the new estimate meanwhile.

**Test.** `OutdatedEstimateTest`, which failed without the fix. After a real upgrade from 0.2.0, both jobs reserved 1,006 MB.

**A regression.** An independent test upgraded a job that used 721 MiB on workers with 750. Its reservation rose to 773 MiB, so its first crash stalled it for good. A running job now keeps its reservation, with an event, if its members lack the memory for the new one. `NewEstimateAboveTheMembersMemoryDoesNotPreventARecovery` failed before.

## A worker that returned with less memory kept its partition

**Found by** a review of recoveries.

**Symptom.** A member restarted with a memory limit below the job's reservation. It got its partition back although a spare had the memory.

**Cause.** Only spares were compared with the reservation.

**Fix.** A recovery gives that partition to a spare that fits. Without one the worker keeps it, because the reservation has a margin and repeated crashes exclude the worker anyway.

**Test.** `RunningJobTest.WorkerThatReturnsWithTooLittleMemoryIsReplacedIfASpareFits`, which failed without the fix.

## A worker retained freed memory

**Found by** an independent test of the clients.

**Symptom.** After 8 jobs, an idle worker held about 100 MiB instead of 21, and a small job peaked at 132 MB against a reservation of 52 MB. Within a job, the frames of the set-up stayed resident too.

**Cause.** `malloc_trim` skips the free memory at the top of each of glibc's per-thread arenas, and a worker lets that grow to 64 MiB so that steps reuse their frames' pages.

| Option | Result |
|---|---|
| One arena (commit aeea1c08) | Fixed it, but two workers on 100,000 nodes were slower in six of seven alternating pairs, by 19% on average |
| Another allocator, or restarting between jobs | Not tried |
| **One small block in each arena, resized while the trim threshold is 0** | The small job peaks at 58 MiB after eight larger ones, and at 54 on a new worker. Steps are unaffected |

The release runs when a job begins, after its set-up and when it ends. An export from an idle worker leaves about 20 MiB until the next job. The estimate's fixed term rose from 24 to 30 MiB, because mapped code alone was 22.

**High cuts.** The set-up also listed every cut edge to decide whether to condense them, and now counts first. The two changes were measured together, on random graphs of 50,000 to 200,000 nodes in 10 fresh steps, in MiB:

| Job | 0.3.0 | Before | After |
|---|---|---|---|
| Degree 10, 32 features, 2 layers, 4 workers | 153 | 175 | 150 |
| Degree 50, GCN of width 32, 2 workers | 208 | 237 | 202 |
| Degree 50, 4 workers | 263 | 182 | 153 |
| Degree 50, 2 layers, 4 workers | 100 | 146 | **114** |
| 128 features, width 32, 2 workers | 263 | 311 | **276** |
| 512 features, 2 workers | 356 | 427 | **406** |

Five further jobs were below 0.3.0, and six with stale steps needed 0.46 to 0.82 of it even before. By calculation, the last two rows pay for the halo's aggregate and its copy in the set-up log. Dropping that aggregate would bring back the first layer's traffic. The fourth row was not traced.

**Test.** `test_job_after_larger_jobs_stays_within_its_reservation`.

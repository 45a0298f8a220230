# A synchronous job with wide features needed more memory than in 0.3.0

**Found by** a comparison of the two releases. A job that had fitted could be refused.

**Cause.** Since 0.4.0, a partition [computes its halo's first layer](../exact-savings.md), and fetches the halo's aggregates for that. Their owner keeps another copy in its [set-up log](../worker-recovery-and-memory.md#survivors-keep-their-trainers). A stale job saves caches in return, but a synchronous one has none.

**Fix.** With features more than twice as wide as the hidden rows, a log above 4 MiB is discarded. The table has peaks in MiB for 50,000 nodes and a hidden width of 64, in one run each.

| Features, workers, random edges | 0.3.0 | Before | After |
|---|---|---|---|
| 512, 2, all | 358 | 399 | 314 |
| 256, 2, all | 232 | 242 | 196 |
| 512, 2, 8% | 215 | 243 | 214 |
| 512, 4, 8% | 144 | 176 | 146 |
| 512, 2, 0.8% | 164 | 173 | 169 |
| 128, 2, 8% | 106 | 108 | 108 |
| 128, 4, all | 181 | 152 | 156 |

| Option, not built | Reason |
|---|---|
| A limit of 64 MiB for all jobs | It repairs only the first row |
| A limit in proportion to the shards | The main job would lose its log with 64 partitions, although narrow features never needed more than in 0.3.0 |
| The log on disk | It would compete with checkpoints for space |
| No halo outputs for such jobs | The caches of stored checkpoints would no longer fit |

**Cost.** In a recovery of such a job, the survivors read their shards and set up again. That was not timed; before there was a log, the main job's recovery took 2.4 s instead of 1.6.

**Test.** `test_synchronous_job_with_a_high_cut_needs_no_more_memory_than_in_0_3_0`.

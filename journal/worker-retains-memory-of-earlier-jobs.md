# A worker retained freed memory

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

# A worker retains memory of earlier jobs (open)

**Found by** an independent test of the clients.

**Symptom.** After 8 jobs, an idle worker held about 100 MiB instead of 21, and a small job peaked at 132 MB against a reservation of 52 MB. The retained amount levelled off near 114 MiB over 19 jobs. Larger jobs and more threads were not measured.

**Cause.** `malloc_trim` in `release_process_memory` leaves free memory in glibc's per-thread arenas. With `MALLOC_ARENA_MAX=1`, a job that peaked at 1.2 times its reservation peaked at 0.86, as on new workers.

**Why it is open.** One arena (commit aeea1c08) passed the test, but was withdrawn for its cost. With `MALLOC_ARENA_MAX=1` and 0.3.0 on a loaded host, two workers on 100,000 nodes were slower in six of seven alternating pairs, by 19% on average. One worker with three threads was not, which points at the message buffers. Restarting the process between jobs was not tried.

**Test.** `test_job_after_larger_jobs_stays_within_its_reservation` is expected to fail.

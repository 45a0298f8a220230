# A worker retains memory of earlier jobs (open)

**Found by** an independent test of the clients.

**Symptom.** After 8 jobs, an idle worker held about 100 MiB instead of 21, and a small job peaked at 132 MB against a reservation of 52 MB. The retained amount levelled off near 114 MiB over 19 jobs. Larger jobs and more threads were not measured.

**Cause.** `malloc_trim` in `release_process_memory` leaves free memory in glibc's per-thread arenas. With `MALLOC_ARENA_MAX=1`, a job that peaked at 1.2 times its reservation peaked at 0.86, as on new workers.

**Why it is open.** One arena makes all compute and network threads share a lock, and its effect on step times was not measured.

**Test.** `test_job_after_larger_jobs_stays_within_its_reservation` is expected to fail.

# A high staleness exceeded the reservation

**Found** by an independent test, after recoveries with `--staleness 64`. With a hidden width of 384 and 1,000 nodes, ten runs peaked at 261 to 268 MB of 237.

**Cause.** The drift predictors save a sample for each phase. They were appended to a buffer that grew by doubling, and then copied into the one that was reserved for the caches. The heap kept the smaller blocks.

**Partial fix.** The buffer is reserved once, before the predictors are written. The bytes are the same. Two runs with AVX-512 peaked at 226 MB. Eight with AVX2 still peaked at 239 to 245 MB, for a reason that was not traced, so the test remains an expected failure.

**Test.** `test_job_with_a_high_staleness_stays_within_its_reservation_in_a_recovery`.

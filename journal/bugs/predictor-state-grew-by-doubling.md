# A high staleness exceeded the reservation

**Found** by an independent test, after recoveries with `--staleness 64`. With a hidden width of 384 and 1,000 nodes, ten runs peaked at 261 to 268 MB of 237.

**Cause.** The drift predictors save a sample for each phase. They were appended to a buffer that grew by doubling, and then copied into the one that was reserved for the caches. The heap kept the smaller blocks.

**First fix.** The buffer is reserved once, before the predictors are written. The bytes are the same. Two runs with AVX-512 peaked at 226 MB. Eight with AVX2 still peaked at 239 to 245 MB.

**Second cause.** The estimate took the predictors as 10 times their samples. That holds for a full sample of 2 × hidden rows. Each phase also has two square matrices, which do not shrink with a partition of 250 nodes, and by calculation took 75 MB here.

**Second fix.** The estimate counts the sample, its two projections, three copies in snapshots and the matrices. With a full sample, the sum is the same as before. The test then passed six times each with AVX2 and AVX-512.

**Test.** `test_job_with_a_high_staleness_stays_within_its_reservation_in_a_recovery`.

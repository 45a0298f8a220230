# A simulation seed reached its limit of CPU time

**Found by** 5,040 new simulation seeds on commit d69754c7. Seed 931021 was killed after 300 s of CPU time.

**Cause.** A worker was excluded repeatedly for a damaged copy of the dataset, so its backoff reached the documented maximum of 43 minutes. The simulation waits for that worker's replica of the final weights, and its clients poll throughout. The first guess, an exclusion that never ends, was wrong.

**Result.** With the same limit on a faster processor, the seed passes in 284 s, and the exclusion ends at 2,628 s of simulated time. No checker reports a violation. Neither the product nor the limit was changed, so such a seed can be killed again.

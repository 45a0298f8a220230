# After a cut, a job keeps a side that is too small, beside workers that it may preempt (open)

**Found** by an independent retest of [the ranks of the sides](job-stalls-beside-the-only-side-that-fits.md), and older than that change. A job of 4 workers with `--rebalance off` had three members cut off from five other machines, three of which ran a `low` job. It kept the three, preempted the `low` job three times in vain, and stalled until the cut healed. Without the `low` job it moved in 37 s.

**Cause.** Only members and idle workers probe the ends of the link, so the sides counted as 3 and 2. Neither could hold the job, and the larger count won. The stalled generation keeps reporting its links, so the choice does not expire.

**Not fixed.** The workers of lower priorities would have to probe too, and count for their side. That changes the probes of every running job, which needs more testing than there was time for. No attempt was built.

**Test.** `JobThatCannotShrinkPreemptsOnTheOnlySideWithEnoughWorkers`, an expected failure.

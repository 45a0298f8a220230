# Raising a running job's priority ended its time slice

**Found by** an independent test of jobs and scheduling. With a time slice of 1e9 s, a job that was raised to `normal` was preempted by another `normal` job after 1.4 s.

**Cause.** This was deliberate, against the manual. A `low` job may start on workers that a large `normal` job waits for, without counting as overtaking it. Raised afterwards, a series of such jobs could starve the large one.

**Fix.** The job keeps the rest of its slice, so lowering and raising it renews nothing. The raise counts as overtaking the first queued job of the new priority, which thus gets its reservation after four.

**Cost.** The first queued job may wait for those slices, as behind any four jobs that overtake it.

**Test.** `PreemptionTest.RaisedPriorityNeitherEndsNorRenewsTheTimeSlice` and `RunningJobWhosePriorityRisesOvertakesTheQueue`. They replace a test of the old rule.

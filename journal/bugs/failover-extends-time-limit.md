# Changes of the leader kept a job running beyond its time limit

**Found by** an independent test of jobs and scheduling. With a leader crash every 12 s, a job with a limit of 20 s still ran after 61 s, and reported a run time of 7 s.

**Cause.** The run time was committed once a minute, so each failover lost the time since then, and the time without a leader.

**Fix.** The record also stores when its run time was last updated. A new leader adds the time since then, once a report shows that the generation has continued. It adds no more than the workers have measured for that generation, so a wrong wall clock cannot end a job that has just started. More frequent commits would still have lost the time without a leader.

**Cost.** A clock that is ahead can add up to the generation's duration. The time before a failover that also ends the generation, and the owner's usage, still lose up to a minute.

**Test.** `TimeLimitTest.NewLeaderCountsTheTimeSinceTheLastCommit` and `ClockOfANewLeaderAddsNoMoreThanTheWorkersHaveRun`.

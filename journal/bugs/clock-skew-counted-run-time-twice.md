# A new leader whose clock was ahead counted a job's run time twice

**Found** by an independent test of recovery. The followers' clocks were 300 s ahead. A job with a time limit of 40 s had run for 24 s when the leader was killed, and was cancelled 5 s later with `run_seconds` 48.

**Cause.** A new leader adds the time since the job's last commit, by the two wall clocks. Its bound was the time that the workers report for the whole generation, most of which was already counted.

**Fix.** The job's record also stores the time that its workers had reported, and the bound is what they have added since. The original case now shows 29.1 s after 29.3 s.

**Retest.** A clock that was 300 s behind made the difference negative, so the time since the commit was lost, and a limit of 30 s ended the job after 57. The workers' figure now replaces a negative difference. It does not replace every difference, because it can count a step in progress twice even with equal clocks. The same retest found a regression: with equal clocks, a failover lost the time of a long step in progress. The bound now allows for one step.

**Cost.** The workers report only finished steps, so different clocks can cause an error of one step, and a failover within a rollback's passes loses their time so far. A clock that is behind by less than the time since the commit loses that offset.

**Still open.** `elapsed_seconds` and `job_seconds` include the difference of the two clocks. They also count time in the queue and without any running process, for which no other clock exists. No decision depends on them.

**Test.** `NewLeaderCountsTheRunTimeOnce` and `NewLeaderCountsTheStepInProgress`. `ClockOfANewLeaderAddsNoElapsedTime` is expected to fail.

An independent retest showed the loss with a clock that was 20 s behind. `ClockThatIsSlightlyBehindLosesNoRunTime` is expected to fail.

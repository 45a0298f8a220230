# The time limit counted the time in which a job had no worker

**Found by** an independent test of jobs and scheduling. A job with a limit of 20 s ran for 1.2 s, waited 25 s for its worker, and was cancelled.

**Cause.** `account_run_time` counted every running generation, also one with an outage.

**Fix.** An outage counts towards neither the limit nor the time slice. That includes the loss of only some workers, since the job makes no step, and gives up the others to any job that waits.

**Cost.** None.

**Test.** `TimeLimitTest.OutageDoesNotCount`.

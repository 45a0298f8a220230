# While a job of a higher priority waited, no other job got a reservation

**Found by** an independent test of jobs and scheduling. All 40 jobs of a later sweep overtook a larger job, instead of four.

**Cause.** `count_overtake` looked only at the first waiting job of the whole queue, and counted nothing if that had another priority.

**Fix.** It takes the first waiting job of the started job's priority.

**Cost.** None.

**Test.** `SchedulingPolicyTest.OrdersTheQueue`.

# A failed allocation in a worker's control thread left a job starting for ever

**Found** by an independent test of recovery, which limited a worker's heap for a moment. The worker logged `control: std::bad_alloc`, kept sending heartbeats, and never began its generation.

**Cause.** The exception discarded the directive with the assignment, which the leader sends once per connection. An exception while a heartbeat is built discards changes of the inventory in the same way.

**Fix.** After an exception in either place, the worker closes its connections to the coordinators. On a new one, both sides send their whole state, as after any other disconnection. The original case then recovered in 10 of 10 attempts.

**Limit.** If the same allocation fails every time while heartbeats still succeed, the worker keeps its partition and reconnects each second. The leader has no timeout for a live member's first report.

**Test.** `FailedAllocationForAMessageStartsANewSessionAndKeepsTheRun`.

# One worker's crash blocked the leader for seconds if many jobs were queued

**Found by** an independent test of jobs and scheduling. With 16,000 queued jobs that needed every worker, the API did not answer for 7 s after a crash, and for 13 s after the return.

**Cause.** Each job got an event, and the control thread committed them all before it did anything else.

**Fix.** The stall reason changes at once, but a queued job's event waits while 100 jobs are to be committed. Events that stay in memory were rejected, because a new leader would reuse their indices.

**Cost.** In such a queue an event is late, and a short stall may get none.

**Test.** `LeaderTest.StallOfManyQueuedJobsIsLoggedInSmallCommits`.

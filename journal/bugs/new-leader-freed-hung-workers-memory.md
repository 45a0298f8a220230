# A new leader counted a hung worker's memory as free

**Found** by an independent test of the memory fixes. After a failover, a job started beside a paused worker that still held its partition.

**Cause.** The memory that a lost worker retains was only in the leader's memory.

**Fix.** It is a field of the worker's stored record, and a new leader probes such a worker until its process has ended. That costs one more write when it ends.

**Test.** `test_new_leader_charges_the_memory_of_a_paused_worker`, which now also requires that the job starts once the worker is killed.

That test then showed a second fault: the queued job's reason was "waiting for 1 workers; 2 are idle", and blamed the running jobs' time slices. A reason now says so if enough workers are idle, but too few have the memory or can run the job.

# A shutdown waited for a checkpoint that could not come

**Found by** an independent test of the [longer shutdown timeout](short-shutdown-timeout.md), which turned two waits of 25 s into 600 s.

**Symptoms.** An idle worker ignored SIGTERM while the leader waited for other machines after a restart. All workers of a quorum job hung if a late one got SIGTERM first.

**Causes.** A leader that has not verified its store sends only keep-alives, which counted as its presence. In the quorum job, the late worker paused at its saved step, and the others waited for a checkpoint of their later step, which needs that worker.

**Fix.** For a shutdown, a leader counts only once it has sent a full directive in its term. A job has no pending shutdown checkpoint once any stopping member is at the saved step.

**Tests.** `test_sigterm_ends_a_worker_whose_leader_waits_for_other_machines` and `RunningJobTest.MembersAheadOfASavedShutdownCheckpointMayExit`, which failed without the fix.

# After an interruption, the summary counted only the last part of the job

**Found** by an independent test of the clients. After Ctrl-C at 60% of the steps and the same `train` command, `bytes_sent.all_reduce` was 34% of an uninterrupted run's.

**Cause.** A generation's statistics entered the job's record only when a leader with the workers' reports ended it. After a shutdown, the next leader has no reports.

**Fix.** Each commit stores the job's totals in the same record, and they stand in whenever the reports add up to less. Storing the running generation's share instead would need a reset at each place where a generation ends; totals cannot be counted twice. Work after the last commit is still uncounted if the leader and the workers stop together, and those steps are repeated.

**Test.** `TheStatisticsOfSavedStepsOutlastTheLeaderAndCountOnce` in tests/coordinator/job_views_test.cc.

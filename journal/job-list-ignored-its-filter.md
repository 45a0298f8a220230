# The job list had rows that its filter excludes

**Found by** an independent check of the record of requests.

**Cause.** The handler selects the jobs in one access to the leader's state, and formats them in later ones. A job may change in between.

**Fix.** The filter is applied again to each row, and `job_count` omits the rows that this drops.

**Test.** `test_rows_match_the_filter_and_the_count_while_jobs_change`.

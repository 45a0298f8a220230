# `resume` exceeded the limit of 1,000 unfinished jobs

**Found by** an independent test of jobs and scheduling. It got 200 where a submission got 413.

**Cause.** Only the creation of a job tested the limit.

**Fix.** `resume` tests it too, for the job's owner.

**Cost.** None.

**Test.** `test_resume_is_refused_at_the_job_limit`.

# The progress named a wrong step and a wrong remaining time

**Found by** an independent test of the dashboard.

**Symptom.** While a worker was paused, the reason said "the job returns to step 3119", but it continued from 3343. A job with a time limit of 25 s had "52 min" remaining. A queued job read "1 are idle".

**Cause.** The notice ignored survivor checkpoints, and the estimate the time limit.

**Fix.** The notice names the step as the worst case, and the estimate ends at the limit.

**Test.** `test_reports_of_a_waiting_job_promise_no_more_than_is_known`.

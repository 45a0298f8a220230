# `resume` made paging skip a job

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** A resumed job moved to the end of the list.

**Cause.** The queue and the list shared one sequence number, which a resumption renews.

**Fix.** The list uses the job's first number.

**Test.** `test_a_resumed_job_keeps_its_position`, which fails on 0.2.0.

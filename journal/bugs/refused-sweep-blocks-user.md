# The uploads of a refused sweep kept their user from submitting any job

**Found by** an independent test of jobs and scheduling. A sweep of 600 jobs with initial weights was refused for its priority. The corrected sweep, and then a single job, were refused for an hour at the limit of 1,000 unfinished jobs.

**Cause.** The client makes one upload per job before the leader checks the sweep, and unused uploads counted as unfinished jobs.

**Fix.** Only jobs count against that limit. A user may also have 1,000 uploads, and a further one replaces the least recently used. A client that deletes its uploads would not cover Ctrl-C or a crash.

**Cost.** A user can have 2,000 unfinished records instead of 1,000. Of two concurrent sweeps with over 1,000 uploads together, one may be refused because an upload has expired.

**Test.** `test_unused_uploads_block_no_submission`.

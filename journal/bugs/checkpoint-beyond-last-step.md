# A checkpoint request named a step after the job's last

**Found by** an independent test of jobs and scheduling. During the final checkpoint of a job of 12 steps, `requested_step` was 13, so a client that waited for it never ended.

**Cause.** The leader asks for the step after the highest one that a worker has reported.

**Fix.** The reply is at most the job's last step, whose checkpoint is the final one. A job that stops early can still end below the requested step, as the manual now says.

**Cost.** None.

**Test.** `test_requested_checkpoint_is_not_beyond_the_last_step`.

# Copies that never ended stopped the repair of other jobs

**Found by** the outside check of 0.2.0 (storage), as a lead from the code.

**Symptom.** Of 40 finished jobs whose copies did not end, some never got a copy order.

**Cause.** At most 32 finished jobs are repaired at once, and none gave up its slot.

**Fix.** While others wait, a job returns to the backlog after four copy timeouts. That time doubles with each deferral, so a slow copy still ends.

**Test.** `LeaderTest.CopiesThatNeverEndDoNotBlockTheRepairOfOtherJobs`. Its first version passed without the fix, because unsaved manifests bypass the limit.

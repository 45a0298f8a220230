# Each failover let four more jobs overtake a waiting one

**Found by** the outside check of 0.2.0, in jobs, as a lead from the code.

**Symptom.** A fifth small job started before a large one after a failover.

**Cause.** The count was only in memory.

**Fix.** It is in the job's record, at the cost of up to four writes for each waiting job.

**Test.** `JobRecoveryTest.NewLeaderKnowsHowOftenAJobWasOvertaken`.

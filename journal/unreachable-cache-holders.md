# A job never recovered if only the leader could reach the holders of a cache

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** Each generation failed with "no worker delivered it", healthy readers were excluded, and the job failed at attempt 120.

**Cause.** The restore plan depended only on the inventories, so each retry was the same.

**Fix.** The run reports that its cache was not delivered. That counts against no reader, the partition goes to another machine, and a second failure rebuilds the caches. Rebuilding after the first was rejected: one reader's link would then change the job's numbers.

**Test.** `JobRecoveryTest.CachesAreRebuiltOnceTwoMachinesCouldNotFetchOne`.

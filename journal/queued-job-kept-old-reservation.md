# A job queued before an upgrade kept its smaller reservation

**Found by** a review of the changed defaults, and for running jobs by an independent test of upgrades.

**Symptom.** A job that 0.2.0 had queued ran with 475 MB reserved per worker. The same job, submitted after the upgrade, reserved 1,006 MB. A running int8 job used 723 MiB after the upgrade, with 648 MiB reserved.

**Cause.** Memory is estimated at submission, but automatic settings such as the precision are resolved at the first start.

**Fix.** A layout records its release. When a job that never started gets its turn, the leader first estimates a layout of another release again. A job that no longer fits stalls and says why. A job that has started continues at once, and gets the new estimate meanwhile.

**Test.** `OutdatedEstimateTest`, which failed without the fix. After a real upgrade from 0.2.0, both jobs reserved 1,006 MB.

**A regression.** An independent test upgraded a job that used 721 MiB on workers with 750. Its reservation rose to 773 MiB, so its first crash stalled it for good. A running job now keeps its reservation, with an event, if its members lack the memory for the new one. `NewEstimateAboveTheMembersMemoryDoesNotPreventARecovery` failed before.

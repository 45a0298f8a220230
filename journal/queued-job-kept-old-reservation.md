# A job queued before an upgrade kept its smaller reservation

**Found by** a review of the changed defaults.

**Symptom.** A job that 0.2.0 had queued ran with 475 MB reserved per worker. The same job, submitted after the upgrade, reserved 1,006 MB.

**Cause.** Memory is estimated at submission, but automatic settings such as the precision are resolved at the first start.

**Fix.** A layout records its release. When a job that never started gets its turn, the leader first estimates a layout of another release again. A job that no longer fits stalls and says why. A job that has started keeps its settings and its reservation.

**Test.** `OutdatedEstimateTest`, which failed without the fix. After a real upgrade from 0.2.0, both jobs reserved 1,006 MB.

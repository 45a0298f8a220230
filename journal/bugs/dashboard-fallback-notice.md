# The dashboard's notice of another coordinator never ended

**Found by** an independent test of the dashboard.

**Symptom.** After a failover, the notice stayed although the page's own coordinator had restarted.

**Cause.** Each request began with the coordinator that had answered last.

**Fix.** A separate request probes the page's own coordinator. Starting the real requests there would have delayed them while it is paused.

**Test.** `test_notice_of_another_coordinator_ends_when_the_own_one_returns`.

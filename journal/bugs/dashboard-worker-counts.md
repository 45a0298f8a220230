# The dashboard's counts of workers did not add up

**Found by** an independent test of the dashboard.

**Symptom.** With one of 6 workers paused, it showed 5 busy, 0 idle and 0 lost.

**Cause.** No figure covered the unresponsive, draining, connecting and stopping workers.

**Fix.** A fourth figure counts the remainder.

**Test.** `test_worker_counts_add_up`.

# The dashboard's filter answered "None." although jobs matched

**Found by** an independent test of the dashboard.

**Symptom.** Filtering by a sweep's ID, a priority or an older job's name found nothing.

**Cause.** The filter lacked those two keys, and saw only the loaded jobs.

**Fix.** It has the keys, and an empty table says when older jobs are not loaded.

**Test.** `test_filter_matches_the_sweep_and_the_priority`.

# A checkpoint of 0.1.0 at the end of a fresh period stalled its job

**Found by** an independent test of upgrades.

**Symptom.** Every restore of step 32 of a job with dropout 0.5 failed with "cache state has an array of 0 bytes". 0.2.0 fails in the same way.

**Cause.** At the step whose trial of stale rows is due, 0.1.0 is still fresh and saves a fresh exchange's state. The migrated guard was already stale, and parsed that state as a stale one.

**Fix.** The migrated fresh period lasts at least one more step.

**Test.** `AccuracyPolicyTest.AJobOfRelease010WhoseTrialIsDueStaysFreshForOneStep`.

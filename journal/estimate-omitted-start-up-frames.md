# Workers with 32-bit rows exceeded their memory reservation

**Found by** comparing `plan` with real jobs after [the defaults changed](default-rounding.md).

**Symptom.** Four default jobs peaked at 1.12 to 1.23 times the estimate. Admission reserves 1.1 times.

**Cause.** The estimate of a stale job counted the rows of one phase. Its start-up passes send every phase, which is little only with 4-bit rows.

**Fix.** It counts those rows too. The same peaks are 0.95 to 1.07 times the estimate.

**Test.** `ResourceEstimateTest.StaleJobHasMemoryForTheFramesOfItsStartUpPasses`.

# A negative loss made a job export an earlier, worse model

**Found by** an independent test of captured models.

**Symptom.** A Poisson loss fell from -45.19 to -45.49, but the job exported step 275, with an RMSE of 7.62 instead of 5.21.

**Cause.** A falling negative loss is "over 1.25 times" an earlier one, which was the test for a final spike. The guard's loss scale also became 1e-30.

**Fix.** That test requires a positive loss. A job whose loss is negative is plain synchronous training from that step on, because none of the guard's relative limits has a meaning.

**Cost.** Such a job uses no stale rows, unless its loss gets a constant that makes its minimum 0.

**Test.** `ContinuationTest.SelectsTheBestModelOfAWhitenedJobWithEarlyStoppingOrOfAnUndampedSpike` and `ExchangeModeTest.ALossThatBecomesNegativeEndsStaleRowsDampingAndAveraging`.

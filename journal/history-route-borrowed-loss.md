# The history route gave a step another step's loss

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** 5 of 2,549 replies had an evaluated step with a later step's loss.

**Cause.** A report had the latest evaluation's metrics, but only the latest step's loss.

**Fix.** It also has the evaluated step's loss.

**Test.** `JobHistoryTest.AnEvaluatedStepBetweenTwoReportsHasItsOwnLoss`, which failed without the fix.

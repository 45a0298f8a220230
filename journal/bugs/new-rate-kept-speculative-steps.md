# A resumption with another learning rate continued from unconfirmed stale steps

**Found by** an independent test of [the rollback](late-plateau-missed-accuracy.md).

**Symptom.** A job ended in its speculative period with 71.9%. Ten more steps at a tenth of the rate gave 63.8% against the reference's 70.5%, and that result was called `synchronous`. A rollback that was due never happened.

**Cause.** The resumption dropped the rollback state, so that no earlier step would be repeated at the new rate. That confirmed the stale steps without a check.

**Fix.** The repeated passes use the rate and schedule that those steps had. A resumption that changes either rolls back before its first pass, and the job stays synchronous.

**Test.** `RollbackTest.ANewLearningRateOrCosineScheduleContinuesFromTheSynchronousWeights`.

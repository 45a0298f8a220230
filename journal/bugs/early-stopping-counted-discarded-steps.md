# Early stopping counted discarded steps, and ended a job 50 points behind

**Found by** an independent test of [the rollback](late-plateau-missed-accuracy.md).

**Symptom.** A job on a plateau rolled back at step 256, and stopped at step 300 because no later step beat its discarded step 150. Its reference went on, and left the plateau. Others stopped during the speculative period, on the metrics of stale steps.

**Cause.** The rollback restored the weights and the optimizer, but not the stopping rule's best metric and count.

**Fix.** Speculative steps no longer count. A rollback evaluates the repeated steps that are due, and counts those from the last best metric before them, which the state keeps apart from the history's best model. A period without a rollback restarts the count. After a rollback, a job therefore stops where its reference does, or later.

**Rejected at first.** Keeping a job with a stopping rule synchronous. Its weights would depend on that rule, which a resumption may change and a replay ignores. But stopping later [also costs accuracy](stopping-rule-missed-accuracy.md), so that is now the rule, and this fix serves a job whose resumption adds early stopping.

**Test.** `RollbackTest.EarlyStoppingCountsTheRepeatedStepsInsteadOfTheDiscardedOnes`.

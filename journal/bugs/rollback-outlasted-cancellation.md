# A cancellation during a long rollback lost the unsaved steps

**Found by** an independent test of [the rollback](late-plateau-missed-accuracy.md), which caused it.

**Symptom.** With slow links, the repeated passes took over 30 failure timeouts. `cancel` gave up on a healthy job, and reported that steps 1 to 256 were not saved. A shutdown's timeout would run out likewise.

**Cause.** The passes are part of one step, or of the result, and a checkpoint can only follow a step.

**Fix.** The job saves a checkpoint before the step that rolls back, and before a last step whose result does. It replaces a pending one, and the job waits for it to be saved. The wait precedes the last step, because a member that has begun the final checkpoint has abandoned the earlier one.

**What remains.** The cancellation still waits for its timeout, and a stop during the result's passes loses the last step. Early stopping is not known in advance, so its result has no such checkpoint. The passes themselves start again after a stop, so a job needs one uninterrupted period of their length.

**Test.** `WorkerControlTest.AJobThatEndsWithARollbackFirstSavesItsStepsInPlaceOfAPendingCheckpoint`.

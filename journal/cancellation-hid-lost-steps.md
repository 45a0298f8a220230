# A cancellation that could not save named no lost step

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** A worker was lost during `cancel` at step 953. The reason was "cancelled by admin", with `step` and `saved_step` 342.

**Cause.** The recovery lowered the step before the cancellation read it.

**Fix.** The cancellation records the highest step since its request.

**Test.** `RunningJobTest.CancellationNamesTheStepsThatARecoveryDiscards`.

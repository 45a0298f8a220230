# A cancelled job's progress mixed two steps

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** After `cancel --no-save`, step 1,551 stood beside the loss of step 158.

**Cause.** The end of a job replaced its whole summary with that of the checkpoint.

**Fix.** Only the fields that describe the saved model are replaced. Lowering the step instead would need a new generation, and would drop a failed job's last curve.

**Test.** `RunningJobTest.ACancelledJobHasTheLossOfItsReportedStep`. It failed before the fix.

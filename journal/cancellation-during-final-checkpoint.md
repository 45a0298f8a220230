# A cancellation during the last step returned before the save

**Found by** the outside check of 0.2.0 (jobs).

**Symptom.** The reply had `step` 1, no `saved_step` and no lost step in its reason.

**Cause.** The commit of a final checkpoint ends the generation, which the cancellation took for a failure to save.

**Fix.** It waits for a committed manifest to be saved. If it cannot, or with `--no-save`, the reason names that step.

**Test.** `FinalCheckpointTest`.

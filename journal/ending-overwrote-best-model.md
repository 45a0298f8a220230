# Ending a job at its saved step overwrote its best model

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** After `cancel` and `resume --steps SAVED_STEP`, a whitened job exported its last weights with the predictions of its best ones.

**Cause.** `evaluate_result` evaluated the best weights and recorded those metrics for the last weights.

**Fix.** It evaluates the last weights for the history, and then the result's weights if those differ.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_ending_a_job_at_its_saved_step_keeps_its_best_model`, which fails on 0.2.0.

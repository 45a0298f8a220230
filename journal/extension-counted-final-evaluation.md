# An extended job stopped at another step

**Found by** the outside check of 0.2.0, in clients and jobs.

**Symptom.** A job that was extended from between two evaluations ended at step 175, where an uninterrupted one ends at 200.

**Cause.** The exact evaluation at a job's end counted for early stopping and for the best model. At a scheduled step it also replaced the evaluation in the precision of training, whose metrics differ by rounding.

**Fix.** The final evaluation is recorded with `final_evaluation_undo`, which an extension applies. Not recording it at all was rejected: the last step could then never be the best one, and the history and the progress would lose their exact last metrics. The cost is one more evaluation for a job whose last step is a scheduled one. A final checkpoint of 0.2.0 has nothing to undo with, and its extension has `digest_comparable` false.

**Test.** In `tests/e2e/continuation/test_extension.py`, `test_a_job_that_is_extended_at_every_other_step_ends_as_if_it_had_never_stopped`, which fails on 0.2.0.
`test_resume_on_another_worker_count` expected that evaluation to stay in the history, and now requires it to be gone.

# A job without a checkpoint of its own reported a discarded best step

An independent test of the core cancelled a job from `--resume-from` with `--no-save`. Its progress had `saved_step` 25 and `best_step` 200.

**Cause.** `finish_job` took the best step from the committed summary only if there was one.

**Fix.** Without one, `best_step` and `best_metric` are null. The export of an uploaded checkpoint still has that checkpoint's best step.

**Test.** `test_a_job_that_ends_without_a_checkpoint_has_no_best_step`, which failed before the fix.

# The accuracy matrix could not run its int8 cells

**Found by** the study of [the default rounding](default-rounding.md).

**Symptom.** The runner failed with a JSON error once a job fell back.

**Cause.** `training_accuracy` logged the warning to standard output, ahead of its result.

**Fix.** It logs to standard error.

**Test.** `test_int8_job_that_logs_its_fallback_is_within_the_limit`.

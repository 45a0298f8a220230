# A number for `--synchronous-steps` can miss the promise of accuracy (open)

**Found by** a review of the documents. An audit of the open bugs then found that it had no test and no entry in the known issues, only a narrower promise.

**Symptom.** On `plateau-after-start`, two jobs with `--synchronous-steps 128` ended 2.8 and 2.9 points behind. With `auto`, which has the same length, both roll back to their references. [The guide](../../docs/guide/accuracy.md#settings-that-give-up-the-promise) has the other settings with that effect.

**Cause.** The number lifts the rules that keep a job synchronous, and the speculative period.

**Not changed.** It is the only way to get stale rows with the guard's alarms where the evidence is missing, and programs for 0.4.0 use it for that.

**Test,** expected to fail: `test_job_with_a_number_of_synchronous_steps_is_within_the_limit_on_a_plateau`.

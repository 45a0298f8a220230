# A job with a malformed initial state stalled instead of failing

**Found by** an independent test of the API.

**Symptom.** An upload with only `weights`, as the API's documentation describes it, was accepted. Its job then restarted with "model state has 0 bytes of first_moments".

**Cause.** The trainer required the moments, and reported every array of a wrong size as corruption, which the leader retries 120 times.

**Fix.** Absent moments are zero at step 0. A piece has passed its checksum when the trainer reads it, so another replica cannot help: any fault in its contents now fails the job. An independent test of this fix found one that was still retried: a `replay_record` that ends before the state's step.

**Test.** `test_weights_need_no_moments`, `test_an_invalid_state_fails_its_job_at_once`, and `test_mutated_states_crash_no_process`, which appends random fields to a valid state.

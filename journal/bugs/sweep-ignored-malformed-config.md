# A sweep whose `config` was no object trained the default settings

**Found by** an independent test of the API.

**Symptom.** `/v1/sweeps` accepted JSON text as `config`, and trained 400 steps of the default model.

**Cause.** Each combination replaced the value before it was validated.

**Fix.** Merging refuses a `config` that is no object, on either side.

**Test.** `test_a_sweep_refuses_a_config_that_is_no_object`.

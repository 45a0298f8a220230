# A sweep refused booleans for `standardize` and `linear_head`

**Found** by an independent test of the clients. `standardize = [true, false]` failed, although `--config` accepts both values.

**Cause.** A sweep turned its values into the text of flags, and "true" is no value of a string setting.

**Fix.** The flags hold JSON values, which a sweep passes unchanged. Every setting with the choice `on` accepts booleans, which adds `recompute_activations`.

**Test.** `test_a_boolean_stands_for_on_or_off` in tests/e2e/scheduling/test_sweeps.py.

# `train --output ''` trained and then failed

**Found by** an independent test of the clients.

**Symptom.** An unset shell variable cost a whole run.

**Cause.** A required flag accepted an empty value.

**Fix.** Every required flag refuses one.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_an_empty_output_is_refused_before_training`.

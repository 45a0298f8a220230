# Zero-padded integers were read as octal

**Found by** an independent test of the clients.

**Symptom.** `resume --steps 0100` ended at step 64, and `--workers 016` gave 14 workers.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Leading zeros are removed from every integer option of every command, in one place.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_leading_zeros_do_not_mean_octal`.

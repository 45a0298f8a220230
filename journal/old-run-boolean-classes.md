# Runs of 0.2.0 with the classes true and false beside others were refused

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** Repeating the command, `--export-best` and `--resume-from` failed with another dataset checksum.

**Cause.** `uses_legacy_values` did not reach the naming of classes.

**Fix.** It capitalizes the two names, as 0.2.0 did.

**Test.** `test_a_checkpoint_of_0_2_0_with_boolean_classes_accepts_its_input` in tests/fixtures/test_stored_preparation.py.

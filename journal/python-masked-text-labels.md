# Masked text labels were trained on

**Found by** an independent test of the clients, as a lead.

**Symptom.** A masked array of strings was accepted with all of its labels.

**Cause.** Text labels were encoded before the check for masks.

**Fix.** They get the same refusal as numbers.

**Test.** `test_masked_text_labels_are_refused` in tests/e2e/python_client/test_python_conversion.py.

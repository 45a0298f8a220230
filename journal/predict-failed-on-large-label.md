# A large regression label made `predict` fail

**Found by** an independent test of the clients.

**Symptom.** With the fill value 9.96921e36 as a label, it exited with 3 and advised a lower learning rate.

**Cause.** A non-finite training loss failed a job without steps too.

**Fix.** Such a job fails only for non-finite scores.

**Test.** `test_a_label_with_an_infinite_loss_does_not_prevent_predictions` in tests/e2e/export/test_recorded_preparation.py.

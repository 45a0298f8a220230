# `--initial-weights` discarded `--model-outputs`

**Found by** an independent test of the clients.

**Symptom.** A forward pass over an unlabeled graph was refused for the size of its weights.

**Cause.** Choosing the standardization also reset the outputs to the stored dataset's.

**Fix.** It is chosen for the dataset as the job sees it, and changes no other setting.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_initial_weights_compute_the_requested_outputs_in_the_units_of_training`.

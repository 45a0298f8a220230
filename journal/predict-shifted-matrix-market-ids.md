# `predict` shifted the node IDs of a Matrix Market graph

**Found by** an independent test of the clients.

**Symptom.** With an unusable or absent labels.csv, the IDs of predictions.csv began at 1 instead of 0. Accuracy joined by ID fell from 0.990 to 0.492.

**Cause.** The tables decide whether the rows count from 0, but ignored label tables were not read, and the model did not record the choice.

**Fix.** The IDs of ignored tables still count. If no table decides, the model's `matrix_first_id` does. A model without that record gets 1 if there are no tables, as before.

**Test.** The first two tests of tests/e2e/test_matrix_market.py, which failed without the fix.

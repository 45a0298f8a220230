# `predict` shifted the node IDs of a Matrix Market graph

**Found by** an independent test of the clients.

**Symptom.** With an unusable or absent labels.csv, the IDs of predictions.csv began at 1 instead of 0. Accuracy joined by ID fell from 0.990 to 0.492.

**Cause.** The tables decide whether the rows count from 0, but ignored label tables were not read, and the model did not record the choice.

**Fix.** The IDs of ignored tables still count. If no table decides, the model's `matrix_first_id` does.

A test of the fix found that the classes of an ignored file without IDs were read as IDs, so such a table needs two columns and distinct IDs. It also found that release 0.2.0 counted from 0 beside an array, against its documentation. Its models and unfinished runs now keep that.

A third test, of tables, found that ID lists did not count: beside arrays every split held the rows before the listed ones, so test nodes were trained on. Runs of 0.2.0 with ambiguous IDs were refused, because `train` tried the old values only after a checksum mismatch, not after an error. One rule replaced the cases: ID 0 or N in any table or list decides, else the model does, else any ID is ambiguous and refused. Without IDs the numbering of 0.2.0 applies again. Cost: the lists are read twice.

**Test.** The tests in tests/e2e/importing/test_matrix_market.py, which failed without the fix.

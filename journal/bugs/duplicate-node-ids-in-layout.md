# `prepare` accepted a repeated line in `node_ids.txt`

**Found by** an independent test of the clients.

**Symptom.** `read_predictions_by_id` returned 900 predictions for 1,000 nodes.

**Cause.** Only the number of lines was checked.

**Fix.** The IDs' hashes are sorted, and the lines with equal ones compared. Two classes with one name are refused too.

**Cost.** A sort of 8 bytes per node, unless a table supplied the IDs.

**Test.** `test_repeated_line_in_the_numpy_layout_is_refused` in tests/e2e/importing/test_node_ids.py.

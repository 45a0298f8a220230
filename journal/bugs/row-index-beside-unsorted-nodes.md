# A table with only a row index was matched to other nodes

**Found by** an independent test of the clients.

**Symptom.** Beside an unsorted `nodes.csv`, a `features.csv` in the same order with pandas' default index gave a test accuracy of 0.419 instead of 0.862.

**Cause.** The index is the default ID, and only arrays were checked against the order of the other tables.

**Fix.** `check_row_indices_are_ids` refuses it as it would an array. `--array-rows id` or the ID flag confirms the index.

**Cost.** One more pass over the IDs of such tables.

**Test.** `test_row_index_beside_ids_in_another_order_needs_a_flag` in tests/e2e/importing/test_node_ids.py.

# A named index lost the ID role to another column

**Found by** an independent test of the clients.

**Symptom.** With the index `segment_id` and a first column `opposite_id`, labels reached the wrong nodes.

**Cause.** Arrow stores the index last, and a first column that ends in `id` is the default.

**Fix.** That table needs `id_column`. Moving the index first would have changed the positions and feature order of other tables.

**Test.** `test_a_named_index_beside_another_id_column_is_ambiguous` in tests/e2e/python_client/test_python_conversion.py.

# Arrays beside tables reached the wrong nodes

**Found by** the outside check of 0.2.0 (inputs). With `--array-rows table`, 447 of 600 labels were wrong beside a
feature table, 600 of 600 feature rows beside a SciPy adjacency matrix, and 480 of 600 parts of `--assignment`.

**Cause.** Arrays followed the feature table instead of `--nodes`. Matrix edges and the assignment bypassed the flag.

**Fix.** `align_array_rows` orders all of them. Two tables in different orders need the flag. An adjacency matrix beside
an unsorted table and arrays needs `--array-rows id`: `table` is refused, because the matrix may follow either order.
Cost: 4 to 12 bytes per node during import.

**Test.** `test_label_array_follows_the_node_table_beside_a_feature_table` and the next two, up to
`test_assignment_follows_assignment_rows` in tests/e2e/importing/test_arrays_beside_tables.py. The assignment later got
[its own flag](assignment-row-order.md).

# Pair tables were read with their endpoints swapped

**Found by** an independent test of the importer.

**Symptom.** With `--source-column 2 --destination-column 1`, or names in another letter case than the header's, 900 of 900 pairs pointed against their edges.

**Cause.** The pair table cleared every selector that was not byte for byte one of its names, and fell back to the first two columns.

**Fix.** `match_edge_endpoints` looks for the names that the edge table's endpoints really have, however they were selected, then for the default names, and then applies the flags' positions. If the edges were selected in reverse and nothing orients the pairs, they are refused. Applying positions first would have reversed a table that has the same names in another order.

**Cost.** None.

**Test.** `test_pairs_have_the_direction_of_the_edges` and `test_pairs_of_an_unknown_direction_are_refused` in tests/e2e/importing/test_edge_columns.py.

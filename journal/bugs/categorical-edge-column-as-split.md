# A categorical edge column was also taken as the split

**Found by** an independent test of the importer.

**Symptom.** A column `mode` that began with 200 rows of `train` made `prepare` refuse the value `tram`.

**Cause.** The search for a split exempted feature columns, but not categorical ones.

**Fix.** `assign_columns` gives the flags' columns their roles first, and searches only the others.

**Cost.** None.

**Test.** `test_table_has_the_same_values_as_nodes_edges_and_pairs` in tests/e2e/importing/test_edge_columns.py.

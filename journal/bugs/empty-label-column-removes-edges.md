# An empty `Label` column left link prediction without edges

**Found by** an independent test of the importer.

**Symptom.** Gephi's edge export gave a dataset with 0 of 1,800 edges, and exit status 0.

**Cause.** The empty column was selected by its name, and a row without the label 1 is no edge.

**Fix.** A default name selects only a column with values. An empty column that a flag selects is refused, and so is any input without a link.

**Cost.** None.

**Test.** `test_unused_edge_column_does_not_change_the_links` and `test_selected_label_column_needs_a_link` in tests/e2e/importing/test_edge_columns.py.

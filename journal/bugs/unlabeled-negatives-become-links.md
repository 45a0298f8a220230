# Rows `u v 0` without a header became links

**Found by** an independent test of the importer.

**Symptom.** All 890 negatives became links with label 1, and edges of weight 0. The same happened with a column `y`. Conversely, `predict --pairs` refused a training table because of a boolean column `oneway` or a text column `label`, and no flag helped.

**Cause.** The check for an ignored label ran only for pair tables and in `predict`, looked only at the sample, and had no deciding flag.

**Fix.** Edge and pair tables share `assign_columns` and one check, which reads the whole column and needs both values. `--edge-label-columns none` or `--ignore-columns edges:COLUMN` decides. Suspecting every 0/1 column would refuse ordinary road tables, so a named column of the edges counts only if its name suggests a label, or if the model's own edge list had negatives, which a dataset now records.

**Cost.** One more pass over a suspected column.

**Test.** `test_column_that_may_mark_negatives_needs_a_flag` in tests/e2e/importing/test_edge_columns.py, and `test_text_column_with_the_name_of_labels_needs_a_flag` in tests/e2e/export/test_link_prediction_input.py.

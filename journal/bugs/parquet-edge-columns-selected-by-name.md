# `prepare_parquet` hid edge columns from the importer's rules

Found by an independent test of the importers. A split in a column `fold` was replaced with a random one. Beside `pairs`, edge rows with label 0 became edges. An unused column `device` was refused for a trailing space.

**Cause.** Python converted only the edge and pair columns whose names matched a pattern, and validated all of those as keys. Beside `pairs` it converted none.

**Fix.** Unless the labels and the split are both selected, every scalar column is converted, so `prepare` applies its rules for text tables. Nothing in such a column is an error. A sample would not do, as it does for nodes, because the check for link labels reads every row. The temporary file of an edge task therefore grows by the unused columns; `ignore_columns="edges:NAME"` leaves one out.

**Tests.** `test_table_has_equal_values_in_every_role_and_format`, `test_edges_with_label_0_beside_pairs_are_no_edges`, `test_possible_link_label_of_edges_is_refused_until_ignored`.

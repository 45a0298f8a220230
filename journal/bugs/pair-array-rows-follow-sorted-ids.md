# An array of pairs indexed the sorted IDs instead of the node table

**Found by** an independent test of the importer.

**Symptom.** The rows with the IDs (619, 1360) of an unsorted `nodes.csv` were scored as (10, 40).

**Cause.** The array was linked without the mapping that other arrays get.

**Fix.** `align_pair_array` maps it with `--array-rows table`, and refuses it without that flag if the orders differ. Mapping it by default, like an array of labels, would silently misread a `pair_index.npy` of earlier results, which has the sorted order.

**Cost.** Such input needs the flag.

**Test.** `test_rows_of_a_pair_array_beside_an_unsorted_table_need_a_flag` in tests/e2e/importing/test_pair_tables.py.

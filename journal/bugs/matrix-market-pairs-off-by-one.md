# Pairs beside a Matrix Market file were off by one

**Found by** an independent test of the importer.

**Symptom.** Beside a feature array, 300 of 300 pairs with the matrix's own numbers joined other nodes.

**Cause.** The rule for the first ID read every table except the pairs.

**Fix.** It reads them too, unless a model's training graph decides.

**Cost.** Pairs with neither node 0 nor node N need `--nodes`, as labels do.

**Test.** `test_pairs_decide_the_first_id_as_labels_do` in tests/e2e/importing/test_matrix_market.py.

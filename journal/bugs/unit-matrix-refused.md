# `predict` refused an adjacency matrix whose entries were all 1

**Found by** an independent test of the clients.

**Symptom.** A model whose training matrix had a few entries of 2 said that the graph has no edge weights.

**Cause.** The importer drops weights that are all 1.

**Fix.** It keeps them for a model that was trained with weights. A dataset that was prepared from such a matrix still has none (`test_dataset_of_a_matrix_of_ones_has_weights_for_a_model_with_weights`, expected to fail).

**Cost.** None.

**Test.** `test_matrix_of_ones_has_weights_for_a_model_with_weights` in tests/e2e/importing/test_matrix_market.py.

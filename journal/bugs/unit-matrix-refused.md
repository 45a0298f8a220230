# `predict` refused an adjacency matrix whose entries were all 1

**Found by** an independent test of the clients.

**Symptom.** A model whose training matrix had a few entries of 2 said that the graph has no edge weights.

**Cause.** The importer drops weights that are all 1.

**Fix.** It keeps them for a model that was trained with weights. A dataset records `has_unit_weights` instead, and a built-in model then runs without weights, which is the same function. The first version recorded it even beside an array `edge_weight`, whose weights `predict` then ignored, as an independent retest found. Storing the weights always would have changed checksums. A captured model may compute another function without weights, and was refused at first; its workers now fill in the ones. A dataset of 0.4.0 or earlier still needs the input files.

**Cost.** None.

**Tests.** `test_matrix_of_ones_has_weights_for_a_model_with_weights` and the next two in tests/e2e/importing/test_matrix_market.py, and `test_dataset_of_a_matrix_of_ones_has_weights_for_a_captured_model`.

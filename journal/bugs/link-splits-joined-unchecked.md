# The results of `RandomLinkSplit` were joined with wrong labels and weights

Found by independent tests of the importers and of the dependencies. Classes were 1 higher outside training. Negatives without label tensors got label 1. Two classes of edges became link prediction. 984 of 5,000 links got another edge's sample weight.

**Cause.** `join_link_splits` concatenated each attribute on its own. PyTorch Geometric shifts the classes only of splits with negatives, and slices attributes with the message edges.

**Fix.** Each object is read as pairs with their labels, which `pos_` and `neg_` imply. The message edges tell negatives from class 0. Shifted classes, partly absent labels and weights that do not fit the pairs are refused. The weights cannot be recovered, because no object has those of the test edges. The checks sort the edges a few times.

**Tests.** `tests/e2e/python_client/test_pyg_link_splits.py`.

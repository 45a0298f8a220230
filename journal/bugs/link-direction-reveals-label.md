# The order of an undirected link's endpoints revealed its label

**Found by** independent tests of the clients and of the importer.

**Symptom.** On a uniformly random graph whose links had the lower ID first, `test_roc_auc` was 0.74 to 0.75 once the input had a split column, sample weights or `--pairs`, or came from `RandomLinkSplit`. Without any of these it was 0.51, but shuffling the edge list reversed 910 of 2,068 pairs.

**Cause.** A bare edge list, given pairs and a derived dataset each had their own path. Only the first drew a link's direction, and it drew it from the row. Negatives have either direction, and the `mlp` decoder learned the difference. Held-out self-loops stood out in the same way, because no drawn negative is one.

**Fix.** `make_link_input` turns every input into labeled pairs, and `LinkPairs` treats all of them alike, also on a dataset. It draws the direction of links and negatives from a hash of both IDs. A pair that is listed in both directions keeps them: reorienting it too would only duplicate one direction. A self-loop is not held out against drawn negatives.

Keeping the input's direction in the results while training on the drawn one was rejected, because `pair_decoder` would then not reproduce a row's score. Pairs that `predict` only scores keep their direction.

**Cost.** Undirected link datasets get other checksums. A bare edge list had no leak, and neither had given links whose directions show no pattern in the IDs. For these, `train` repeats the earlier directions if that gives the checksum of a run that it continues (`depends_on_edge_order`). Other runs are refused, with the reason.

**Test.** `test_random_links_cannot_be_predicted` in tests/e2e/importing/test_link_leakage.py, `test_direction_of_undirected_links_depends_only_on_their_nodes` in tests/e2e/importing/test_link_splits.py, and tests/dataset/edge_order_test.cc.

# Link prediction split the edges by lists of nodes

**Found by** an independent test of the clients, as a lead. Release 0.4.0 drew a split.

**Symptom.** A NumPy layout with `train_index.npy` of nodes, but without `labels.npy`, trained and evaluated only on its first edges.

**Cause.** [Arrays that fit nodes and edges](edge-masks-ignored-in-link-prediction.md) belonged to the edges unless the nodes had labels.

**Fix.** Lists whose indices are all below the node count belong to the nodes if there are more edges than nodes. A warning names them as unused.

**Cost.** A split of only the first edges needs masks.

**Test.** `test_lists_of_nodes_without_labels_do_not_split_the_edges`.

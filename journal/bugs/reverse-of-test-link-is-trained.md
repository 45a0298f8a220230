# The reverse of a test link stayed a training link

**Found by** an independent test of the clients.

**Symptom.** With a split per row on a random graph whose edges mostly had a reverse, `test_roc_auc` was 0.739. With the default `RandomLinkSplit` of a symmetric graph it was 0.658.

**Cause.** The splits of a link and its reverse were compared only in an undirected graph, and one one-way edge makes a graph directed. The reverse left the edges, but kept its label 1 in training.

**Fix.** Among the pairs on two nodes that share a label, only those of the latest split keep it. The others are in no split, with a warning. Refusing them, as for an undirected graph, was the first idea, but nearly every directed graph with a random split per row has such a pair. Negatives follow the same rule, since a model recalls those too.

**Cost.** Such inputs lose these training pairs and get another checksum.

**Test.** `test_random_links_cannot_be_predicted` in tests/e2e/importing/test_link_leakage.py, and `test_pairs_that_would_reveal_a_held_out_label_are_in_no_split` in tests/e2e/importing/test_link_splits.py.

# `predict` with a link model removed 15% of the edges of input files

**Found by** independent tests of the clients and of the importer.

**Symptom.** 598 of 600 embeddings differed from those of the same weights on the whole graph, and the results had 2,070 rows for 1,800 edges.

**Cause.** `predict` repeated the split of training to report metrics, and the split removed its held-out links.

**Fix.** For a trained model, `split_links` holds nothing out. An edge list without labels gives one row per edge and no metrics. Input whose graph already lacks its validation and test links keeps its metrics.

**Cost.** Input files no longer repeat a link job's metrics; its dataset does.

**Test.** `test_every_edge_carries_messages_and_is_scored` in tests/e2e/export/test_link_prediction_input.py.

# `predict` evaluated links that carried messages

**Found by** independent tests of the clients and a follow-up test.

**Symptom.** On random graphs it reported `labeled_roc_auc` 0.899 for an edge list, and 0.875 for the test links of a split column as `--pairs`.

**Cause.** Without a split, every labeled pair is stored as a training pair, and only validation and test pairs were compared with the edges.

**Fix.** The comparison covers whichever links the metrics would cover. If one is an edge in either direction, the pairs are scored without their labels, with a warning. A prepared dataset with only training links reports no metrics.

**Cost.** Labeled pairs without a split on a dataset now take a pass over its edges.

**Test.** `test_links_are_evaluated_only_if_none_is_an_edge` and `test_training_links_of_a_dataset_are_not_evaluated_alone` in tests/e2e/export/test_link_prediction_input.py.

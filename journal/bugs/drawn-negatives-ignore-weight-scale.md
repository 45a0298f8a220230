# A link job's validation loss depended on the unit of the sample weights

**Found by** an independent test of the importer.

**Symptom.** `validation_loss` was 1.2058 with every weight 1, and 2.0007 with every weight 1,000.

**Cause.** Drawn negatives had the weight 1.

**Fix.** They get the mean weight of their split's links, so both classes weigh the same.

**Cost.** One more pass over the weights, and another checksum unless that mean is 1.

**Test.** `test_negatives_are_drawn_only_for_a_split_without_any` in tests/e2e/importing/test_link_splits.py.

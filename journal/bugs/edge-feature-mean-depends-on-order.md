# A dataset's checksum depended on the order of its edges

**Found by** a review of the known limits.

**Symptom.** Six orders of 39,836 edges gave three checksums, if a centered edge feature had missing values.

**Cause.** The mean was a sum of doubles, whose rounding reached the stored float near 0. The rounded offsets of the standardization could flip at a tie in the same way.

**Fix.** `ExactSums` adds the significands of each exponent as integers, for the mean and the deviation. Sorting would not fit in memory. Node features keep their sums, because their rows have one order.

**Cost.** 8 KiB per edge feature. Where the old rounding mattered, the checksum changes; `train` repeats the old sums to continue a run.

**Test.** `test_checksum_is_independent_of_the_order_of_edges_with_features` in tests/e2e/importing/test_edge_lists.py, and tests/dataset/edge_order_test.cc.

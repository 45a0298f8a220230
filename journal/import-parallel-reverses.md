# A parallel edge's reverse got another edge's weight

**Found by** the outside check of 0.2.0 (inputs). For 1>2 (5), 2>1 (5) and 1>2 (2), the added reverse had weight 5.

**Cause.** Reverses were matched by count.

**Fix.** They are matched by all values, then by weight, then by count. The checksum of such an input changes.

**Test.** `test_added_reverse_has_the_weight_of_the_unmatched_parallel_edge` in tests/e2e/importing/test_edge_lists.py.

# The checksum depended on the order of edges

**Found by** the outside check of 0.2.0 (inputs). Two orders of 300,000 edges gave the scales 326 and 317.

**Cause.** The statistics of edge features sampled rows by position.

**Fix.** They cover all edges, at the cost of one or two passes on one thread. Above 65,536 edges, an input with badly
scaled or missing edge features may get another checksum. The sums are doubles, so their rounding can still reach the
float that replaces missing values, above all for a mean near 0.

**Test.** `test_checksum_is_independent_of_the_order_of_edges_with_features` in tests/e2e/importing/test_edge_lists.py.

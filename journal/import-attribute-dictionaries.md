# Attribute dictionaries became nodes

**Found by** the outside check of 0.2.0 (inputs). A NetworkX edge list of 600 nodes gave 1,803.

**Cause.** The dictionary's comma was detected as the delimiter.

**Fix.** A detected delimiter that lies inside brackets in half of the sampled lines is refused.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

# A Data object's train_idx was replaced with a random split

**Found by** the outside check of 0.2.0 (clients). The splits had 882, 287 and 331 nodes instead of 150, 150 and 1,200.

**Cause.** Only masks were read.

**Fix.** Index attributes are used, others are reported, and one that may be an unused split is refused.

**Test.** `test_pyg_index_splits_are_used_and_other_names_refused` in tests/e2e/python_client/test_python_conversion.py.

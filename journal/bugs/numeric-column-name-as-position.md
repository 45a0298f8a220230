# A column flag took a numeric name as a position

**Found by** an independent test of the clients.

**Symptom.** With the header `id,0,1,2,3,label`, `--feature-columns 0,1,2,3` made the node ID a feature, and test accuracy was 0.614 instead of 0.862. `--weight-column 2` could select the destination.

**Cause.** Each selector was a position if one fitted, and a name only otherwise.

**Fix.** A selector that is one column's name and another's position is refused, and the prefixes `name:` and `position:` decide. A list of numbers that can only be names, as one with 0, needs no prefix. An endpoint cannot be a weight.

**Cost.** Positions in such a table need the prefix.

**Test.** `test_number_that_is_a_name_and_another_position_needs_a_prefix` in tests/e2e/importing/test_feature_columns.py, and `test_endpoint_is_no_weight` in tests/e2e/importing/test_edge_columns.py.

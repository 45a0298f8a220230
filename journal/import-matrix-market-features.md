# The sizes of a Matrix Market file became a feature

**Found by** an independent test of the clients.

**Symptom.** With `--features features.mtx --feature-format sparse`, the entry count became a value of the last node, and the standardization erased that column.

**Cause.** Only the edges were checked for that format. Elsewhere its banner was a comment.

**Fix.** A Matrix Market file is refused as a table of nodes.

**Test.** `test_features_in_matrix_market_format_are_refused`, which failed without the fix.

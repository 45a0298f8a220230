# Degree features depended on how edges were listed

**Found by** the outside check of 0.2.0 (clients). A model trained on one row per undirected edge fell from 0.998 to
about 0.3 on the same graph with both directions listed.

**Cause.** The degree counted input rows, before `--undirected` added reverses.

**Fix.** It counts the final graph's edges, which costs one more external sort if reverses are added. Counting distinct
neighbors was rejected, because it changes the checksum of every graph without features. The generated feature's name,
which the checksum does not cover, records the formula. A model with the old name gets `uses_legacy_values`;
tests/fixtures/test_stored_degree_features.py checks that with a model of 0.2.0.

**Test.** `test_degree_features_count_the_edges_of_the_undirected_graph` in tests/e2e/importing/test_feature_columns.py.

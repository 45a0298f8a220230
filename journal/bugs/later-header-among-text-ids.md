# With `--text-ids`, a later header with other names became an edge

**Found by** a review of the known limits.

**Symptom.** `cited,citing` in a second part below `source,target` became an edge and two nodes, and the rows below it could be reversed. `--skip-unknown-edges` skipped it silently.

**Cause.** Without a table of nodes, any two texts are a valid edge.

**Fix.** `LaterHeaderCheck` refuses a row whose IDs occur in no other edge, if it also starts a part in the place of the first part's header, has names that endpoint columns usually have, or lacks the digits that the other IDs have. Skipped rows get the last two tests. Refusing every isolated edge stays rejected, because real graphs have many.

**Unusual names among words.** Two more rules cover an isolated edge of two words without a digit, `@` or `/`:

- It is refused if it is the only one, or one of at most 8 that make up at most 1% of the edges. A user can check so few rows, and `--header edges` or `--no-header edges` confirms them.
- Among more such edges, it is refused if every node above it stays in one column, and the next 8 of those nodes below it are in the other column. That is the case in which a bipartite graph would be corrupted.

What remains is such a header in a graph with many isolated pairs of words, whose nodes occur in both columns. No rule can find it, because the same bytes are a valid graph, and `--text-ids` states that every row is an edge. Refusing all such graphs would only ask for that statement again. A test of each node's in-degree and out-degree above and below the row was rejected: a list sorted by source has the same pattern.

**Cost.** Where text IDs come from the edges alone, one pass over the imported edges and 4 bytes per node. Many isolated pairs of words cost up to another pass and 8 bytes per node. A real graph with a few of them needs one more flag.

**Test.** `test_later_header_among_text_ids_is_refused`, `test_isolated_edge_that_may_be_a_header_is_refused`, `test_header_of_unusual_names_among_words_is_refused` and `test_header_among_many_isolated_edges_is_refused`, whose second case is expected to fail, in tests/e2e/importing/test_node_ids.py.

# With `--text-ids`, a later header with other names became an edge

**Found by** a review of the known limits.

**Symptom.** `cited,citing` in a second part below `source,target` became an edge and two nodes, and the rows below it could be reversed. `--skip-unknown-edges` skipped it silently.

**Cause.** Without a table of nodes, any two texts are a valid edge.

**Fix.** `LaterHeaderCheck` refuses a row whose IDs occur in no other edge, if it also starts a part in the place of the first part's header, has names that endpoint columns usually have, or lacks the digits that the other IDs have. Skipped rows get the last two tests. Refusing every isolated edge stays rejected, because real graphs have many.

A header of unusual names in the middle of a file whose IDs are words cannot be told from an edge, and still passes.

**Cost.** Where text IDs come from the edges alone, one pass over the imported edges and 4 bytes per node.

**Test.** `test_later_header_among_text_ids_is_refused` and `test_isolated_edge_that_may_be_a_header_is_refused` in tests/e2e/importing/test_node_ids.py.

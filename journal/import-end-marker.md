# A final row -1 -1 was an edge

**Found by** the tests of importing.md. It added a node and shifted every result row.

**Cause.** -1 is a valid ID.

**Fix.** Without a table of nodes, -1 as the only negative ID of at least 8 is refused. That also covers -1 for "no
parent".

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

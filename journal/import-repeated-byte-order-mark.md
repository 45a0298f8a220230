# A repeated header with a byte order mark became an edge

**Found by** the outside check of 0.2.0 (inputs). Two concatenated files gave two extra nodes.

**Cause.** Only the first mark of a file was removed.

**Fix.** `visit_records` removes it before any record.

**Test.** `test_ordinary_edge_list_needs_no_flag` in tests/e2e/importing/test_text_syntax.py.

# A first row of text IDs was dropped as a header

**Found by** an independent test of the importer and a follow-up test.

**Symptom.** 31 pairs gave 30 results if the first had text IDs and the others numbers. An edge whose categorical value was a word above numbers was lost likewise.

**Cause.** Text above numbers marks a header, and nothing compared that row with the node IDs.

**Fix.** `check_header_is_no_row` refuses such a header if its ID columns hold nodes, in tables of edges, pairs and nodes and in ID lists. `--header` or `--no-header` decides.

**Cost.** None.

**Test.** `test_first_edge_with_a_word_above_numbers_is_no_header` and `test_text_ids_above_numbers_are_no_header` in tests/e2e/importing/test_edge_columns.py.

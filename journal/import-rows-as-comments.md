# Rows were dropped as comments

**Found by** the outside check of 0.2.0 (inputs). 450 of 1,800 edges vanished if their source was `##ing`, or a hashtag
in a file whose first ID is a number.

**Cause.** Both were exempt from the check for ambiguous comments.

**Fix.** Any line that fits the columns is refused with `--no-comments`. Among numeric IDs, disabled rows, commented
headers and lines above the data remain comments.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

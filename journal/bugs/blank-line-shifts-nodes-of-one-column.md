# A missing value in a table of one column shifted the later nodes

**Found by** an independent retest of earlier fixes.

**Symptom.** pyarrow writes a null as a blank line. With `--id-column none`, the graph had 399 nodes instead of 400, and 394 got the next label.

**Cause.** The check for empty rows covered only rows with delimiters.

**Fix.** In a table of one column, a blank line above another row is refused too.

**Cost.** None.

**Test.** `test_blank_line_within_one_column_without_ids_is_refused`.

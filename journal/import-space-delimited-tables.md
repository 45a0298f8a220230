# Some space-delimited tables were refused

**Found by** the outside check of 0.2.0 (inputs). They had a pandas index or a quoted line break.

**Cause.** The index has an empty name, which a leading space does not yield. Records are split before the delimiter is
known, so a quote after a space opens no field.

**Fix.** The index is recognized. Opening a field after any space would let a stray quote in a CSV file swallow rows, so
only a table whose delimiter is a space gets that rule. Its sample is read again once the delimiter is known.

**Test.** `test_ordinary_edge_list_needs_no_flag` in tests/e2e/importing/test_text_syntax.py.

# Times and reversed columns were taken as endpoints

**Found by** the outside check of 0.2.0 (inputs). `caller,callee,start,end` gave a graph of times, and `dst_ip,src_ip` a
reversed one.

**Cause.** Default names and positions were never checked against the rest of the table.

**Fix.** Both are refused with the flags that decide. Following the names of `dst_ip,src_ip` was rejected: it would
silently reverse the input of an existing model.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

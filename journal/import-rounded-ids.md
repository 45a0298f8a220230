# Rounded IDs merged nodes

**Found by** the outside check of 0.2.0 (services). In a ring of 2,001 nodes, 201 had an incoming edge with IDs written
by `%g`, and 1,001 with float32 IDs in Parquet.

**Cause.** The text guard began at 1e11, and Parquet had none.

**Fix.** Text in printf's form with too few digits is refused; the exact forms of R and Java are not. Python checks
floats against their mantissa. DGL chunks and split arrays now share the dtype check of edge_index.npy, without a test
of their own.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py and
`test_ids_that_float32_may_have_rounded_are_refused` in tests/e2e/python_client/test_python_conversion.py.

# The first node ID lost a leading U+FEFF

**Found by** the outside check of 0.2.0 (clients). It was seen with `prepare_arrays`.

**Cause.** `prepare` took it for a byte order mark.

**Fix.** The converter writes a mark of its own.

**Test.** `test_first_node_id_keeps_a_leading_byte_order_mark` in tests/e2e/python_client/test_python_conversion.py.

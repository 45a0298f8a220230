# An assignment from `plan` was reordered like the arrays

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 465 of 600 nodes were in another partition with `--array-rows table`, which `prepare_parquet` passes itself.

**Cause.** The fix of [import-array-rows.md](import-array-rows.md) gave the arrays and the assignment one flag, although `plan` writes ascending IDs.

**Fix.** `--assignment-rows` orders the assignment, and is required where the two orders differ, except after `--array-rows id`. Either default would have misread one of the two reported inputs. `test_assignment_follows_array_rows` asserted the shared flag; it now makes the same checks with the new flag, and also expects the refusal under `--array-rows table`.

**Test.** `test_an_assignment_beside_unsorted_nodes_needs_its_own_order` in tests/e2e/python_client/test_python_conversion.py.

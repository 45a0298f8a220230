# A Parquet mask of several splits raised a bare ValueError

**Found by** an independent test of the clients, as a lead.

**Symptom.** The error named no column.

**Cause.** The converted table had more columns than its header.

**Fix.** An `InputError` names the column and its width.

**Test.** `test_a_mask_column_of_several_splits_is_refused` in tests/e2e/python_client/test_python_conversion.py.

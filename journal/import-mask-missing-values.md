# Masks with NaN were not recognized

**Found by** a review of the importer during other fixes. Columns such as is_train became features, and a split was
drawn.

**Cause.** A mask accepted only an empty field as missing.

**Fix.** It accepts every spelling of a missing value.

**Test.** `test_mask_columns_may_have_missing_values` in tests/e2e/importing/test_split_columns.py.

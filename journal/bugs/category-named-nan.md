# The category `Nan` was merged with the missing values

**Found by** an independent test of the importer.

**Symptom.** The province of that name got no feature.

**Cause.** `nan` was matched in any letter case.

**Fix.** Only `nan`, `NaN` and `NAN`, which programs write, are missing.

**Cost.** None. An earlier model lacks the category, and still gets zeros for it.

**Test.** `test_name_that_resembles_nan_is_a_category` in tests/e2e/importing/test_categorical_columns.py.

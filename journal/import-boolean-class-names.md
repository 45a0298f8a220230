# The classes true and false were renamed

**Found by** the outside check of 0.2.0 (inputs). disputed, false, true became False, True, disputed.

**Cause.** Each label was normalized by itself.

**Fix.** Only a column of nothing but booleans is normalized, and the input of a model that has the old names.

**Test.** `test_booleans_are_renamed_only_in_a_boolean_column` in tests/e2e/importing/test_label_columns.py.

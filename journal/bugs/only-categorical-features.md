# Categorical columns could not be the only features

**Found by** an independent test of the importer.

**Symptom.** `--feature-columns none --categorical-columns control` said that no column matches.

**Cause.** `none` turned off the selection of all features, including the categorical ones.

**Fix.** It now leaves them, and so does `--edge-feature-columns none` for selectors with the prefix `edges:`. A name that both tables have keeps its earlier meaning.

**Cost.** None.

**Test.** `test_categorical_columns_may_be_the_only_features` in tests/e2e/importing/test_categorical_columns.py.

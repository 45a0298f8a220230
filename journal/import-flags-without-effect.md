# Flags without effect were not reported

**Found by** a review of the importer during other fixes. `--feature-format` without a feature table and `--split-index`
without masks were accepted silently.

**Cause.** Nothing compared the flags with the tables.

**Fix.** Such flags get a warning.

**Test.** `test_flag_without_effect_is_reported` in tests/e2e/importing/test_feature_columns.py.

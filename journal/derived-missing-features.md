# `predict` applied the missing value policy of added columns to all columns

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 149 of 600 predictions differed after `--add-features --missing-features zero`.

**Cause.** A dataset recorded one policy.

**Fix.** Each derivation records the policy of its own columns, and `predict` applies them by column.

**Test.** `test_added_features_keep_their_own_missing_value_policy` in tests/e2e/export/test_recorded_preparation.py.

# The advice `--feature-columns none` was refused for DGL, OGB and `.npz` input

**Found by** an independent test of the clients.

**Symptom.** An input without features, but with an unused array named `attr`, could not be prepared.

**Cause.** Only `--split-column none` was exempt from the refusal of table flags.

**Fix.** The flag applies to every format that generates degree features. It is still refused where it would have to remove an array of features.

**Cost.** None.

**Test.** `test_flag_confirms_that_an_archive_has_no_features` in tests/e2e/importing/test_feature_columns.py.

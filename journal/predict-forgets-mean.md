# `predict` forgot `--missing-features mean` for arrays

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** It refused the training input.

**Cause.** Only `zero` was recorded.

**Fix.** `mean` is recorded if it replaced a value. Recording the flag itself failed: Python always passes it, so equal Parquet and CSV tables had unequal manifests.

**Test.** `test_an_array_gets_the_means_of_missing_values_without_the_flag` in tests/e2e/export/test_recorded_preparation.py.

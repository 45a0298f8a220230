# Parquet directory keys silently became features

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** A table below `bucket=N` directories had one more feature than with 0.2.0.

**Cause.** Keys became columns, so that a split or label in them is found, and every numeric column is a default feature.

**Fix.** A key is a feature only in `feature_columns`; otherwise it is reported as unused.

**Test.** `test_a_partition_key_is_a_feature_only_if_selected` in tests/e2e/python_client/test_python_conversion.py.

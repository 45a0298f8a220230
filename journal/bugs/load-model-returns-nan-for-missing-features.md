# `load_model` returned NaN for features that training had replaced

An independent test of the clients suspected it. On the training input, every node near a missing value got NaN scores, while `predict` was right.

**Cause.** The weights file records the replacements, but only `predict` read them.

**Fix.** A forward pre-hook applies them to `x`, `edge_attr` and `pair_attr`. It exists only where training replaced a value, and costs one copy of those tensors per call. Columns beyond the 4,096 recorded ones stay NaN.

**Test.** `test_loaded_model_replaces_missing_features_as_training_did`.

# --missing-features was ignored for DGL and OGB

**Found by** the outside check of 0.2.0 (inputs). NaN was refused despite the flag.

**Cause.** `MatrixWriter` allowed it only in labels.

**Fix.** It follows the flag for node and edge features.

**Test.** `test_missing_features_applies_to_dgl_chunks` in tests/e2e/importing/test_input_formats.py.

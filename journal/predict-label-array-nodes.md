# `predict` dropped isolated nodes after one bad label in an array

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** predictions.npy had 500 rows for 600 labels.

**Cause.** An ignored labels.npy no longer defined the nodes.

**Fix.** Its rows are the nodes if they include every other node. A short or unreadable array is still ignored.

**Test.** `test_an_unusable_label_array_still_adds_isolated_nodes` in tests/e2e/export/test_recorded_preparation.py.

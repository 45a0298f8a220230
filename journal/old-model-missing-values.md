# A model of 0.2.0 got other replacements for missing values

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** `predict` on the training input changed 62,481 of 140,000 predictions, with exit status 0.

**Cause.** The mean of a rarely filled column was corrected, and only the names of generated features told an old model from a new one.

**Fix.** Every dataset and model records `has_legacy_values`; no record means true. Input files get the values of the model's release. A dataset of the other kind is refused if the new one of the two has `has_corrected_features`. The record is inside `feature_name_hashes`, because 0.2.0 would report a dataset with a new top-level key as damaged. At first it had no checksum of its own, which `DetectsEveryFlippedBitAndTruncation` showed.

Limits: a 0.2.0 cluster drops the record of a new dataset. Other reverses of unequal parallel edges are repeated for input files, but do not cause the refusal of a dataset.

**Test.** `test_a_model_of_0_2_0_gets_its_replacements_of_missing_values` in tests/fixtures/test_stored_preparation.py.

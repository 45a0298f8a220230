# `predict --pairs` filled a missing pair feature with the dataset's mean

**Found by** independent tests of the clients and of the importer.

**Symptom.** One pair's flow was 1,294 from input files and 2,065 from their dataset, while the warning named the training graph's mean.

**Cause.** The model's preparation was repeated only for input files. A dataset also did not record the replacements that its pairs had used, so the check against the model found none.

**Fix.** New pairs on a dataset get the model's preparation, and pairs mark their replacements as used.

**Cost.** None.

**Test.** `test_missing_pair_feature_gets_the_mean_of_training` in tests/e2e/export/test_pair_results.py.

# `predict` replaced missing values with the new graph's means

**Found by** a review, as a lead, and by an independent test of the clients.

**Symptom.** Ten isolated nodes changed the scores of the others. A column without values became 0, and accuracy fell from 0.990 to 0.562.

**Cause.** Only the policy was recorded, not its values.

**Fix.** A dataset records the replacement of each column, also of a complete one, and models carry the record. Input files get those values. A prepared dataset has lost the positions of its missing values, so `predict` refuses one that used another value.

The record is part of the job's record, at 9 bytes per column, so it ends at 4,096 columns. `predict` refuses a missing value in a later column unless `--missing-features` is given. Datasets of 0.2.0 and earlier have no record, so their models still get the input's own means, and keep their predictions. `prepare` reads its sample of an array of features, and all of an array of edge features, once more.

An independent test of inputs found two gaps. With `--allow-mismatch`, `--initial-weights` gave other quantities the old columns' means, and accuracy was 0.57 instead of 0.96; it now uses the input's. It also lacked the check of a prepared dataset.

**Test.** `test_missing_values_get_the_means_of_training` and the three tests after it in tests/e2e/export/test_recorded_preparation.py.
Also `test_initial_weights_with_a_mismatch_use_the_means_of_their_input`.

# A model of 0.2.0 got means where it was trained on zeros

**Found by** a review, as a lead.

**Symptom.** `predict` and `--initial-weights` replaced missing features with means and exited with 0, although the model may have been trained with `--missing-features zero`.

**Cause.** Release 0.2.0 did not record the flag, and its absence was read as the default.

**Fix.** Such a model needs `--missing-features` for input files with missing values, and refuses a prepared dataset that got means, unless the checksum is that of its training dataset. A dataset that 0.2.0 prepared has no record of its replacements, so it cannot be checked. Cost: old models that were trained with means need the flag too.

**Test.** `test_a_model_of_0_2_0_needs_the_policy_for_the_missing_values_of_another_graph`, which failed without the fix.

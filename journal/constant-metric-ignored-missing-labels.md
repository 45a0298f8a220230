# The constant prediction's F1 ignored missing labels

**Found by** an independent test of the clients.

**Symptom.** It was 0 instead of 0.80, so a useless model got no warning.

**Cause.** Every output was assumed to have the mean number of labeled nodes.

**Fix.** The sums have each output's own count.

**Test.** `test_the_constant_prediction_skips_missing_labels`, which failed before the fix.

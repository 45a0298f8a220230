# Old models without feature names got the new degree features

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 412 of 600 predictions changed for weights of 0.1.0, and for a 0.2.0 model of degrees with an added array.

**Cause.** The formula was recognized only by the hash of the feature names, which these models lack.

**Fix.** The record of [old-model-missing-values.md](old-model-missing-values.md) decides. Cost: weights of another program look like those of 0.1.0, so their input files also get the values of 0.2.0. A prepared dataset avoids that.

**Test.** The two tests of degrees in tests/fixtures/test_stored_preparation.py.

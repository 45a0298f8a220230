# `digest_comparable` stayed true if no step followed a change of settings

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** A cosine job that was ended at its saved step reported that length with the digest of another.

**Cause.** The settings were compared only after a step.

**Fix.** They are also compared when the results are computed.

**Test.** tests/e2e/continuation/test_digest_comparability.py.

# One job made `/metrics` unparsable

**Found by** an independent test of the API.

**Symptom.** A validation loss was written as `-nan`, so Prometheus dropped the whole scrape.

**Cause.** The formatter keeps the sign of a NaN, which the text format does not allow.

**Fix.** Every floating-point sample of a job passes `format_sample`.

**Test.** `test_a_metric_that_is_not_a_number_has_no_sign`.

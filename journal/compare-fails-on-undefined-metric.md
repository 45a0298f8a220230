# `compare` failed on an undefined metric

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** With no positive validation label, it ended with "key 'validation_f1' not found".

**Cause.** It expected null, but such a metric is absent.

**Fix.** An absent metric is reported as null.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_compare_reports_an_undefined_metric_as_null`.

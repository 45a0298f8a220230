# `compare` reported a gap between two datasets

**Found by** an independent test of the clients.

**Symptom.** `prepare` replaced the dataset during the first job, and `compare` reported a gap of 12 points.

**Cause.** Each submission read the checksum again.

**Fix.** All jobs expect the checksum that the command read first.

**Test.** `test_compare_refuses_a_dataset_that_is_replaced_between_its_jobs`, which failed without the fix.

# One uploaded checkpoint ended every leader's term

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** A step record with 9 MiB of text made each commit to etcd fail.

**Cause.** The worker reported the restored state's summary without a bound, and the leader stores it.

**Fix.** A restored state whose summary exceeds 16 KiB fails its job before anything is reported.

**Test.** `test_a_checkpoint_with_megabytes_of_text_fails_only_its_job` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.

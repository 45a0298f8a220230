# `--resume-from` reset `digest_comparable`

**Found by** the outside check of 0.2.0, in clients, jobs and operations.

**Symptom.** A job that had shrunk reported true after a restore, with other digests than an undisturbed job.

**Cause.** Only the leader's job record knew of moves, and an archive has none. Nothing noted another thread count or learning rate.

**Fix.** The model state has `has_numerical_change`, set by any step after the first whose caches were rebuilt or whose `arithmetic_hash` differs. The partitions all-reduce their instruction sets for it, so their states stay equal. A checkpoint of an earlier release lacks the mark, so restoring it sets `spans_releases` even without a further step.

**Test.** In `tests/e2e/continuation/test_digest_comparability.py`, `test_a_restored_job_remembers_that_its_numbers_changed` and `test_random_continuations_give_consistent_exports`, which fail on 0.2.0.

# The summary named the leader's build

**Found by** the promise checker.

**Symptom.** After an upgrade, an old job's `build_commit` was the new one.

**Cause.** The leader wrote its own commit into each reply.

**Fix.** Each step stores the workers' commit in the model state. It is `unknown` for steps of earlier releases.

**Test.** `test_a_saved_cluster_exports_and_continues_its_jobs` in `tests/fixtures`, which fails on 0.2.0.

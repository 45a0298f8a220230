# A retried sweep queued jobs twice

**Found** by an independent test of sweeps. The leader's machine crashed while a sweep with initial weights was stored. `submit` reported 400 jobs and had queued 431. With 1,000 jobs, it failed and left 31 jobs and 969 unused uploads.

**Cause.** After `upload_lost`, the client repeated every upload under a new idempotency key, although the first transaction's jobs existed.

**Fix.** The client keeps its key. The error lists the lost uploads, the leader deletes those, and the client replaces only them, so the sweep stays within the user's limit. A sweep's checksum ignores upload IDs. Ignoring them altogether would have returned the first job for other weights, so each existing job is compared with its upload's ID instead.

**Cost.** A sweep with uploads that 0.4.0 accepted gets 409 if it is repeated after the upgrade.

**Test.** `test_sweep_is_completed_after_a_failover_that_loses_its_uploads`.

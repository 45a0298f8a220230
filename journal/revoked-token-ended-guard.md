# A revoked token ended the rollback guard

**Found by** an independent test of the operator's tools.

**Symptom.** After a rollback, a removed administrator gave up all machines, and then deleted a job for good.

**Cause.** `remove-machine` trusted the users of the unverified store.

**Fix.** During the guard, only the token of `cluster init` is accepted.

**Test.** `test_revoked_administrator_cannot_end_the_guard_after_a_rollback`.

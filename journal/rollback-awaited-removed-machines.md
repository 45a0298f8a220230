# A rollback awaited machines that had been removed

**Found by** an independent test of storage, as a lead.

**Symptom.** After a rollback, the API answered 503 until `remove-machine` was repeated.

**Cause.** The old store still listed the machine.

**Fix.** An absent worker that the later list of machines and the restored manifests do not name is forgotten.

**Test.** `test_rollback_does_not_wait_for_a_machine_that_was_removed_since`.

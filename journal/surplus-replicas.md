# Surplus replicas are never deleted

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** After restarts of workers, the pieces of finished jobs took up to 2.2 times their bytes.

**Cause.** A lost worker's pieces are copied at once, and retention selects files only by step and generation.

**Fix.** None yet. The growth is bounded, and trimming would add a path that deletes replicas of saved steps. Deleting the job frees them.

**Test.** `test_a_surplus_replica_is_deleted_after_its_holder_returns` is expected to fail.

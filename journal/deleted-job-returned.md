# A deleted job returned after 10,000 further deletions

The outside check of 0.2.0 (storage) kept a worker down for that many deletions. Its job then trained again.

**Cause.** The job's tombstone had been evicted, so its manifest looked like a rollback.

**Fix.** The store keeps the highest evicted sequence number, and an epoch that changes when it is created or found rolled back. An unknown job of the present epoch, submitted before that number, was deleted. The number alone would also condemn a job that an emptied store had lost. A manifest of an earlier epoch is still restored, which errs on the side of keeping data.

**Test.** `RollbackRecoveryTest.JobStaysDeletedAfterTheEvictionOfItsTombstone` failed without the check. `JobThatAnEarlierStoreLostIsRestoredDespiteEvictedTombstones` covers the epoch.

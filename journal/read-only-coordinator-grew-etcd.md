# A coordinator on a read-only disk added an etcd learner every second

**Found by** an independent check of clients' records.

**Symptom.** The membership changed 120 times in 120 s, and the other members' databases grew, because etcd keeps each removed ID.

**Cause.** A joining coordinator changed the membership before its first write to its directory.

**Fix.** It first creates and removes an entry there. While that fails, it logs the reason and retries every 5 s.

**Test.** `EtcdIntegrityTest.CoordinatorThatCannotWriteItsDirectoryAddsNoLearner`, which failed without the fix.

# A leader overwrote the list of a late worker, and with it a revocation

**Found by** a review, as a lead, and by an independent check of the record of requests.

**Symptom.** Machine C replaced B beside the sole coordinator's A, and a token was revoked. A then started on an old disk, B returned, and C came late. The token stayed valid for good. An emptied store also lost all users if two empty workers connected just before the others.

**Cause.** A term's first list has the term as its version, which exceeds that of every lost list.

**Fix.** The store records the versions that it skips, and the leader reads a list with such a version before it replaces it. It applies the list's revocations and deletions, except that of a job that was resumed since. Restoring its tokens and drains too was rejected: the list may be years old, as on a machine that returns to a rebuilt cluster, and would revive revoked tokens. A new store counts its versions from 1 while workers are still connecting, so their lists are restored whole.

**What remains.** Until C returns, the API serves the old state. A and B then hold exactly what they held before the replacement, so no leader can tell, unless a lost machine could never be replaced. `test_returned_machine_does_not_hide_a_rollback` is expected to fail.

**Tests.** `test_late_machine_restores_a_revocation_that_an_undetected_rollback_lost`, and in `RollbackRecoveryTest`, `LateListRestoresOnlyRevocationsAndDeletions` and `EmptiedStoreReadsTheListOfAWorkerThatFollowsTwoNewMachines`.

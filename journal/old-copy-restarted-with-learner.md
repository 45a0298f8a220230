# An old directory and a new learner restarted etcd without the third coordinator

**Found by** a review of the restart rules.

**Symptom.** A's directory was restored from a time when only A and B voted. B had since been removed and had just begun to rejoin. The two restarted without C, and a committed value went from 20 back to 10.

**Cause.** The rule for two voters compared coordinators' names, so the new learner passed for the former voter. The learner's mark was also cleared before its log was known to exist.

**Fix.** A member with another ID, or a learner's mark, counts only if it has recorded members, which it does only as a voter. The mark stays until after the promotion. Requiring equal IDs was rejected: with C gone for good, an old copy of B would stop the cluster.

**Test.** `EtcdRestartTest.AnOldCopyOfTwoMembersAndANewLearnerWaitForTheThird`, which failed without the fix.

# A flipped bit in the leader key split the store

**Found by** an independent test of replication.

**Symptom.** After one bit of the leader key's lease ID changed in a stopped member's database, later leaders lacked all accepted jobs, and no damage was reported. A sole coordinator with a damaged leader record answered 503.

**Cause.** The lease's end deleted the key on only the other members, so the next campaign's comparison differed by member. The damaged member applied no later commit, and its old data still matched its checksum.

**Fix.** A commit is confirmed, and a new leader loads its state, only after two members show the new term key. The state must be from the leader's own term. Every 5 s, and before a third joins, members are compared by revision and election keys, with linearizable reads. One that differs from both others is replaced. Of two, the one with the later commit stays. If their commits are equal, both have all data, so the name decides. A candidate deletes a leader key that is unreadable or has no lease.

The first version replaced the same intact member without end: it replayed the log and differed again. A rebuilt member now outranks the other.

**Cost.** One more key per commit, and with three coordinators two reads per commit and per failover. The campaign is confirmed while the lease is already being renewed.

**Tests.** `DamagedDatabaseTest.DivergenceOfTwoMembersEndsBeforeTheNextCommitIsConfirmed`, `EtcdIntegrityTest.SoleCoordinatorDeletesADamagedLeaderKey` and `LeaderKeyWithoutALeaseIsDeletedAlthoughItsCandidateIsUnreachable` failed without the fix. `ThatMissedACommitIsNeitherTrustedNorCopied` and `OnlyTheMemberThatDiffersFromBothOthersIsReplaced` check which member stays.

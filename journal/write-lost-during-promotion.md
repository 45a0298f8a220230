# A write could be lost during the promotion of a learner

[etcd-supervisor.md](etcd-supervisor.md) derived this hole. No run has shown the loss, before or after this change.

**Cause.** An entry that is sent while the promotion is uncommitted can be committed by the leader and the new voter, whose log does not show that it votes. If all crash and the leader's directory is lost, the third member restarts without the entry.

**Fix.** A learner sets a key around its promotion, and each commit reads that key. If it is set, the commit is confirmed only after one further entry. That entry either reaches the old voter, after the first one, or brings the new voter the commit index, which etcd syncs with it. The cost is a second write per commit during a promotion.

**Test.** `EtcdIntegrityTest.LearnerMarksItsPromotionInTheStore` and `CommitDuringAPromotionIsConfirmedOnlyAfterAFurtherEntry` failed without it. They test the mechanism; that it closes the hole follows from Raft's rules.

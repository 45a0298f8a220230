# A running coordinator trusted a store that was rolled back

[leader.md](leader.md) listed this as uncovered. With a manifest's holders down for over a timeout, the leader served the old state.

**Cause.** Seeing leaders without a long gap counted as proof that the store had lost nothing. An old copy even brings its own leader key along.

**Fix.** Every commit stores its term and number, and a new term names the commit that it follows. A coordinator trusts only terms that it has seen alive since the last lost commit, long gap or restart from a comparison of logs. Otherwise it waits as after its own start. It cannot notice the loss of only those commits of an external etcd that it has not seen yet, usually those of the last 0.1 s.

**Test.** `EtcdIntegrityTest.RunningCoordinatorNoticesARollbackOfAnExternalStore`, on real etcd, failed without the tracker's result. `ContinuityTrackerTest` has the other cases. No test runs the whole scenario with workers.

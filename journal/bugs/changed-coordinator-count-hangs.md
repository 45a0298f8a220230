# A cluster whose coordinator count was edited answered no request, and named no remedy

Found by an independent test of the operator's tools, which added two coordinators to a cluster of one.

**Cause.** The first member kept its membership of one, while the leader needs two members to confirm a write.

**Fix.** A coordinator refuses to start if its directory belongs to a sole member and the cluster file has three coordinators, or the reverse. The error says to restore the file or empty the directory, after which the holders restore the store.

**Test.** `test_directory_of_a_sole_coordinator_is_refused_in_a_cluster_of_three`.

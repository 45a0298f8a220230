# A coordinator that was down while the cluster formed could begin a second history

**Found** by a review, and reproduced on three coordinators with their own credentials. One stopped before the first workers started, and stayed down. The directories of the other two and of the running workers were then emptied, and it returned and led. The list of users was empty until an earlier worker started.

**Cause.** A coordinator deletes [its marker](empty-directories-began-second-history.md) when it sees confirmed holders, which this one never had. Its files equal those of a coordinator that restarts in a cluster that has not formed.

**Fix.** With several coordinators, only the process that claimed the marker may use it. A sole coordinator cannot miss the formation, so it keeps its marker across restarts.

A further independent test paused the coordinator instead, so that the same process returned. The marker now also expires 30 s after the process last read a store without holders. A limit from the process's start would end while the other coordinators are still being installed. Counting the restarts of etcd would miss an external store, and a new cluster on a busy host may have one.

**Open.** The marker stays valid if the cluster forms and loses all running directories within those 30 s, or if the coordinator is cut off before its first read of the store. The test's case `pause` is expected to fail. This coordinator sees the same as in a cluster that has not formed.

| Rejected | Why |
|---|---|
| Keep the marker while the member's log is empty | The other two form the cluster also if this one stops before its member has started |
| The leader asks whether another coordinator's claim is used | It needs a new request, and a reinstalled or absent coordinator knows nothing |

**Cost.** If a coordinator restarts, or loses the store for 30 s, before a new cluster has formed and then leads, the API answers 503 until the first `user add`, which the deployment steps contain, or `halograph bootstrap`, which the error names.

**Test.** `BootstrapClaimTest`, `test_coordinator_that_was_down_while_the_cluster_formed_begins_no_second_history` and `test_first_user_forms_a_cluster_whose_coordinators_have_restarted`.

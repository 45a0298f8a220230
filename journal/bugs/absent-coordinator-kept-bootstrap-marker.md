# A coordinator that was down while the cluster formed could begin a second history

**Found** by a review, and reproduced on three coordinators with their own credentials. One stopped before the first workers started, and stayed down. The directories of the other two and of the running workers were then emptied, and it returned and led. The list of users was empty until an earlier worker started.

**Cause.** A coordinator deletes [its marker](empty-directories-began-second-history.md) when it sees confirmed holders, which this one never had. Its files equal those of a coordinator that restarts in a cluster that has not formed.

**Fix.** With several coordinators, only the process that claimed the marker may use it. A sole coordinator cannot miss the formation, so it keeps its marker across restarts.

| Rejected | Why |
|---|---|
| Keep the marker while the member's log is empty | The other two form the cluster also if this one stops before its member has started |
| The leader asks whether another coordinator's claim is used | It needs a new request, and a reinstalled or absent coordinator knows nothing |

**Cost.** If a coordinator restarts before a new cluster has formed and then leads, the API answers 503 until the first `user add`, which the deployment steps contain, or `halograph bootstrap`, which the error names.

**Test.** `test_coordinator_that_was_down_while_the_cluster_formed_begins_no_second_history` and `test_first_user_forms_a_cluster_whose_coordinators_have_restarted`.

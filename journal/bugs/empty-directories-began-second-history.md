# A cluster whose running nodes were all empty began a second history

**Found** by a review of the documents, and reproduced by an independent test of the metadata. An emptied coordinator started beside two new machines while the earlier ones were down. A job that had succeeded got 404, and its idempotency key gave a second job.

**Cause.** Empty directories equal those of a new cluster, which started by itself. No rule on the nodes' state can tell the two apart.

**Fix.** The evidence is now outside that state. `cluster init` writes the marker `credentials/bootstrap`, and a leader names the first holders of an empty store only if its process started with one. Coordinators delete it when the store has confirmed holders. `workers` and `user add` delete the administrator's original, so reinstalled machines do not get it again. A marker that cannot be deleted is ignored. Without a marker the API answers 503, until a worker restores the history or an administrator runs `halograph bootstrap`. `cluster up` starts all nodes, so it always writes one.

An independent test found two faults in the first version. A new cluster with read-only credentials did not form, so `user add` now bootstraps while the original marker exists. And `remove-machine` of any machine counted as a bootstrap, although only the removal of a listed holder gives up the earlier history.

| Rejected | Why |
|---|---|
| Every new cluster needs the command | It is the simplest rule, but breaks every deployment script, although `cluster init` already says that the cluster is new |
| The administrator's first change begins a history | A `user add` on unmounted disks would begin one by accident |
| A time limit after `cluster init` | It depends on clocks, and is wrong within the limit |
| The marker moves into the state directory at the first start | A first attempt that is abandoned and emptied would use it up |

**The marker outlived the first confirmed changes.** Coordinators deleted it up to a second after the cluster had formed, so the original case failed on some hosts. A follower that was down kept its copy, the documented `rsync` brought it back, and a later `user add` used the administrator's original.

Deleting it in the leader before the first confirmation would have left the followers' copies. Instead each coordinator *claims* its copy before it starts its etcd member: it writes the cluster's ID into its state directory, and then into `credentials/bootstrap-claim.NAME`. The marker is valid only beside the first file, and the claim stays. etcd forms only once all three run, so every copy is claimed before anything is confirmed. `user add` passes `only_if_new`, which a leader with a used claim refuses. This is the fourth option above after all: an abandoned attempt costs one command, which the error names.

**Cost.** A restore on empty directories needs one more command, and so does a first attempt whose coordinators were emptied. The systemd unit lets a coordinator write its credentials directory.

**Open.** A coordinator that is installed anew from an administrator's directory that still has the marker, and leads an empty store beside empty workers, has only the bytes of a new cluster, which must begin. So no rule is right in both, short of the rejected command for every new cluster. The same holds for one that has never started beside an external etcd. The first file also lasts for up to a second after the cluster has formed, which matters only if the store and all workers are emptied in that second while the coordinator's directory is not.

**Test.** `tests/e2e/metadata/test_bootstrap.py` and `RemovalReplacesABootstrapOnlyIfAListNamesTheMachine`. `test_marker_on_a_reinstalled_coordinator_begins_no_second_history` is expected to fail.

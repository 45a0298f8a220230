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

**Cost.** A restore on empty directories needs one more command. The systemd unit lets a coordinator write its credentials directory. Two gaps remain: coordinators delete the marker up to a second after the cluster has formed, and an administrator who uses only the HTTP API keeps the original, which a later `user add` or a new installation of the coordinators uses again.

The original case ends its cluster within about a second of its start, so it can meet the first gap: it failed on one host, and passed on another.

**Test.** `tests/e2e/metadata/test_bootstrap.py` and `RemovalReplacesABootstrapOnlyIfAListNamesTheMachine`.

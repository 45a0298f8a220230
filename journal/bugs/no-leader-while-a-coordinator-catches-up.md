# Two running coordinators have no leader while one of them catches up (open)

**Found** by an independent test of the metadata. A coordinator fails seconds after another has restarted. Nothing is saved until it returns.

**Cause.** A restarted member is never trusted, so it is removed and joins as a learner. Until its promotion etcd has two voters, and the loss of either ends the quorum.

**Options.** The survivor and the learner are a unique majority of the coordinators, so a fix exists. None of these was built.

| Option | Obstacle |
|---|---|
| The two create an empty etcd cluster, and the holders restore it | It discards the only running copy of an intact store. If the holders' disks are lost, or the first start after an upgrade has made no copy yet, an outage becomes a loss |
| `--force-new-cluster` on the survivor | It keeps the cluster's ID, so the absent member's log could later outrank a history that it does not share. Every rule for restarts also assumes two voters |
| The survivor copies its keys into a new cluster | It is safe. But the copy must be durable and resumable, and nobody may campaign before it is complete |

**What holds.** No data is at risk, training steps continue, and the error names the coordinator to start.

**Test,** expected to fail: `test_two_running_coordinators_confirm_a_change_although_one_has_not_caught_up`.

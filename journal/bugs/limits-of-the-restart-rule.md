# Three restarts that no rule can decide (open)

**Found** by a review of the documents, and reproduced by independent tests. In each case the running nodes have the same bytes as in another history, in which the opposite answer is required. The leader sees nothing else, so no rule is right in both.

| Case | The history that looks the same | What holds | Test, expected to fail |
|---|---|---|---|
| A removed machine returns beside a snapshot of the store and of the other holder | A power cut at the time of the snapshot, after which the cluster must serve | The first running worker with a copy or list of the later history causes 503, and that history stays whole on its holders until an administrator chooses | `test_returned_machine_does_not_hide_a_rollback` |
| The store and all running workers are empty, whether the other machines are down or have lost their copies too | A new cluster, which must start by itself | The first earlier worker that returns restores its history, or causes 503 if the new one has jobs or users. Its list suffices for a 503 only while the new one has neither | `test_cluster_whose_running_nodes_are_all_empty_denies_no_job` |
| Up to four machines restart without one | The absent machine and one with an old disk were the two that confirmed a change, so the cluster must wait | The error names the machine, and `remove-machine` ends the wait | `test_three_machines_restart_without_one` |

The second case could be decided if only a command started a history. Every new cluster, each Slurm allocation and each restore on empty directories would then need that command, and whoever restores would run it anyway. That changes the deployment, and was not built. A follower's list is not consulted either: it matters only with an external etcd, since a supervised member shares its directory with that list.

The third could be decided by confirming on three of four machines. Two failures would then stop every save, which the guarantees exclude.

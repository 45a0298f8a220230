# `train.sbatch` deleted the only replicas of saved steps

**Found** by an independent test of operations. With WORK_DIRECTORY read-only on one node, an allocation that reached its time limit, or whose job was cancelled or failed, ended with no archived step and no replica.

**Cause.** Only the branch for a stalled job exported a step that the archive lacked. The other paths waited for the workers, or did not check.

**Fix.** Every path now stops the job, so that it saves nothing later, and calls `archive_saved_step`. The replicas are deleted only if that succeeds. A job that has ended without results keeps its allocation until then. At the time limit, the step that is already saved is exported first, because a stalled job would use up the remaining time in `checkpoint`. If nothing works, the replicas stay on the nodes and the log names them. A lost history piece no longer keeps back either export.

**Test.** `test_a_step_that_one_node_cannot_archive_is_exported` and `test_a_lost_cluster_is_requeued_and_its_replicas_can_be_restored` in tests/e2e/deployment/test_slurm_script.py.

# `train` did not restart a node during start-up

**Found by** the outside check of 0.2.0 (training).

**Symptom.** A worker that was killed before all had joined ended the command.

**Cause.** The wait for the cluster allowed no restart.

**Fix.** The limit of three restarts is an option of the cluster, and holds from its start.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_train_restarts_a_node_that_ends_before_the_cluster_is_ready`.

# `train.sbatch` gave up after its coordinator crashed

**Found** by an independent test of operations. After the sole coordinator of two nodes was killed, the script waited 15 minutes, deleted the replicas and exited with 5.

**Cause.** Nothing restarted a coordinator, and a lost cluster was requeued only together with a failed node.

**Fix.** Whenever no coordinator answers, the script starts those that are not running. A cluster that stays lost is always requeued, within the limit of three allocations at one step. A requeue alone would have lost the steps that only the replicas hold.

**Test.** `test_a_crashed_coordinator_is_restarted` and `test_a_lost_cluster_is_requeued_and_its_replicas_can_be_restored` in tests/e2e/deployment/test_slurm_script.py.

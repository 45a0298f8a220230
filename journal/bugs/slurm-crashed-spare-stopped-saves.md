# `train.sbatch` saved nothing after its spares crashed

**Found** by an independent test of the operator's tools. With two nodes and `--workers 1`, the idle worker was killed. The job trained to step 277,364 with step 500 saved, and would have lost all of that at the time limit.

**Cause.** The script acted on a stall only if a partition had no worker or Slurm had lost a node. Replicas and holders also need idle workers.

**Fix.** At any other stall, the script restarts the workers that are not running. That costs one job step per poll of a stalled job. A missing member still requeues the job, because only the requeue limit ends a job whose workers always run out of memory.

**Test.** `test_a_crashed_spare_that_saves_need_is_restarted`.

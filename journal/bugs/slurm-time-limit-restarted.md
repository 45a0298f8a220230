# `--time-limit` started again in each allocation of `train.sbatch`

**Found** by an independent test of the operator's tools. With a limit of 20 s and allocations of 12 s, the job trained for 48 s and was requeued again.

**Cause.** Each allocation submits a new job, and passed it the whole limit.

**Fix.** Each status that the script reads while the job runs, and at the allocation's end, updates the remaining seconds in `WORK_DIRECTORY/.time-limit`. A later allocation of the same Slurm job submits those as its last flag. The first version replaced only a flag, and a further independent test found that a limit in `--config` still started again. Another `sbatch` starts the count again, like `resume`.

**Cost.** An allocation whose first node fails is counted only up to its last poll, by default every 30 s.

**Test.** `test_the_time_limit_counts_the_earlier_allocations_of_the_same_slurm_job`.

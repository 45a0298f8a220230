# `train.sbatch` gave up its allocation after one crash of a coordinator

**Found** by CI, where `test_a_crashed_coordinator_is_restarted` timed out once. Its log had two errors "no coordinator could answer in 3 s".

**Cause.** The script took status 5 of `halograph wait` to mean that no coordinator had answered for 15 minutes. A client that has never reached one gives up after 3 s. So a crash just before that command started stopped the cluster and requeued the job, although the script had restarted the coordinator. The `wait` between two attempts of an export had the same fault, and restarted nothing.

**Wrong guess.** The killed coordinator's process ID had been reused, so that it looked alive. That explains the missing checkpoints, but not that the errors ended.

**Fix.** Both waits use `wait_for_job`. After status 5, it restarts the coordinators, and waits again if one answers. A cluster that is really lost is requeued 11 s later than before: two requests of 3 s and a pause of 5 s.

**Test.** `test_a_coordinator_that_crashes_before_a_wait_has_reached_it_is_restarted` forces that order, and printed the same two errors without the fix. The test that failed is unchanged.

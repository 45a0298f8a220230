# A Slurm job idled if it could not continue without a lost node

**Found by** a review for two nodes, and by an independent test of operations for a job that cannot shrink.

**Symptom.** The script neither ended nor requeued after the loss of one of two nodes, or of any node if the others lacked the memory or the job had `--rebalance off`.

**Cause.** It requeued only when no coordinator answered.

**Fix.** It polls the job every 30 s. If Slurm reports a lost node, it requeues at once on two nodes, and otherwise once the job has been stalled for two minutes, which exceeds the grace period.

**Test.** `test_the_script_requeues_if_the_job_cannot_continue_without_a_node`, which failed without the fix.

**Two gaps.** An independent test of that fix killed a worker on a live node, and the allocation still idled. It also noticed that the requeue deleted replicas whose step was not archived. The script now requeues whenever a stalled job lacks a worker, but never with an archive error. The last two tests of `test_slurm_script.py` failed before.

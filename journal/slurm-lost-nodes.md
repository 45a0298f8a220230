# A Slurm job idled or ended after the loss of nodes

**Found by** the outside check of 0.2.0 (operations). The loss of the first and last nodes was a known limit.

**Symptom.** If a node failed before the job started, the job waited for its worker until the time limit. If a coordinator's node failed first, the script ended without a requeue. If the first and last nodes both failed, nothing requeued it.

**Cause.** A job that has not run never shrinks; any error ended the script; and only the last node watched the first.

**Fix.** The script resumes a waiting job on the workers that have joined, once their number has been constant for 30 s. It retries a failed submission once, and requeues after an error if the allocation has lost a node. Every node watches the first, node N every 20 N seconds, so the load on Slurm grows only logarithmically. `tests/slurm/run.sh` passed with Slurm 22.05 in 299 s.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: the three tests of failed nodes.

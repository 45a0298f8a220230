# Slurm nodes shared their state directory, and never deleted it

**Found by** the outside check of 0.2.0 (operations), as a lead.

**Symptom.** With a shared `TMPDIR`, all workers had one directory, so the job never started. Every allocation left its replicas behind.

**Cause.** The name had no part for the node, and nothing removed it.

**Fix.** Each node appends its name. The script stops the cluster and deletes the directories before it ends or requeues itself. They stay if it is killed.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: all tests share one `TMPDIR`, and the test of a requeued job requires it to be empty. `tests/slurm/run.sh` checks each node's.

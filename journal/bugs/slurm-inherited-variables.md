# Variables of the submitting shell misled `train.sbatch`

**Found** by independent tests of operations and of Slurm's interfaces. With `SQUEUE_PARTITION`, a second job took a running job's WORK_DIRECTORY, and a healthy job requeued itself every 20 s. With `HALOGRAPH_TOKEN_FILE`, the allocation's cluster refused every request.

**Cause.** `sbatch` passes the environment on. `squeue` applies its filters in addition to `--jobs` and then prints nothing, which the script read as an ended job or an allocation without nodes.

**Fix.** The script unsets every `SQUEUE_*` variable, `SLURM_CLUSTERS` and `HALOGRAPH_TOKEN_FILE`, and its steps always inherit its environment. An empty node list is an error, not a loss of all nodes.

**Test.** `test_the_script_ignores_the_users_variables_and_resolves_the_sites_names` and `test_a_work_directory_is_refused_until_its_job_has_ended` in tests/e2e/deployment/test_slurm_script.py.

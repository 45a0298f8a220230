# `train.sbatch` failed on node aliases and on fat trees

**Found** by an independent test with Slurm 22.05. With a `NodeName` that does not resolve, the allocation never trained. With 18 spine switches, every worker refused a rack name of 299 bytes.

**Cause.** The script used node names as host names. It also took `SLURM_TOPOLOGY_ADDR` for a path, although each component lists all switches of one level.

**Fix.** The coordinators' addresses are the nodes' `NodeAddr`, and the rack is the leaf's component. The upper levels are removed from the front, since a leaf's name may contain dots. The script also accepts `--workers`, which collided with its own, and refuses an allocation of one node, which could never submit.

**Test.** `test_the_script_ignores_the_users_variables_and_resolves_the_sites_names` and `test_one_node_is_refused` in tests/e2e/deployment/test_slurm_script.py.

# A root that was a link on the leader failed every job

**Found by** an independent test of operations.

**Symptom.** Workers were sent the link's target, which only the leader's machine has.

**Cause.** The leader stored the resolved path, and `cluster init` resolved the roots with its own host's links.

**Fix.** Roots are stored as given, and a job's location starts with its root.

**Test.** `test_workers_get_a_path_below_the_configured_root`, which fails on 0.2.0.

A lead said that repointing such a link changes a job's dataset. Workers compare the job's checksum, so it takes no step on the other one: `test_a_repointed_root_does_not_change_the_dataset_of_a_job`.

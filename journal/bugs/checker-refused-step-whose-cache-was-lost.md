# The promise checker refused a step whose cache was lost after its commit

**Found** by CI on an overloaded host, in two runs of the checker: "saved step 400 without caches in generation 2".

**Cause.** In both, a fault took both replicas of a cache between the final commit and its save. The leader then [saves the step without caches](lost-commit-deleted-saved-step.md). The checker still knew only survivors as a source of such a checkpoint, so it failed whenever a fault met that moment.

**Decision.** The check was wrong, and the product is unchanged. The caches had been synced on two machines, so the outcome is that of the same fault just after the save. Returning to the previous step instead would repeat steps whose results exist, and change the digest if the fault took that step's cache too.

**Fix.** The check also accepts such a checkpoint if the auditors saw its caches, and faults took every replica of one: the test that justifies a cache rebuild. The next step must still be fresh, and of a later generation. Both failed records pass when they are checked again.

**Test.** The falsification `omit_caches_without_recovery` still must be caught.

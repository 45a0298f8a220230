# The promise checker refused a step whose cache was lost after its commit

**Found** by CI on an overloaded host, in two runs of the checker: "saved step 400 without caches in generation 2".

**Cause.** In both, a fault took both replicas of a cache between the final commit and its save. The leader then [saves the step without caches](lost-commit-deleted-saved-step.md). The checker still knew only survivors as a source of such a checkpoint, so it failed whenever a fault met that moment.

**Decision.** The check was wrong, and the product is unchanged. The caches had been synced on two machines, so the outcome is that of the same fault just after the save. Returning to the previous step instead would repeat steps whose results exist, and change the digest if the fault took that step's cache too.

**Fix.** The check also accepts such a checkpoint if every cache had reached two machines, and faults took every replica of one before the save. The next step must still be fresh, and of a later generation. Both failed records pass when they are checked again.

**Failed attempt.** The first version reused the test that justifies a cache rebuild. An independent review edited the records, and found that it accepted a fault after the save, a cache with one replica or none, and intact files. The reviewer's version catches all four.

**A second false alarm.** The leader can also drop the caches of a commit that a later generation has already restored, as `CachesAreDroppedAlthoughALaterGenerationHasRestoredThem` shows. By the code, the next step can also be one that the survivors of the same generation saved later. That step is then stale, and the check failed although the job was right. No run had shown either. The next step must now be fresh only if its generation began after the loss of a cache, or after the save. A first version knew only the save, which an independent review found too weak. `test_only_a_generation_from_before_the_loss_of_the_caches_may_begin_with_stale_rows` has both sides.

**Test.** The falsification `omit_caches_without_recovery` still must be caught.

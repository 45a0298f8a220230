# A shortened replay failed when it was extended

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** After `--replay RUN --steps 50`, `resume --steps 200` failed with a wrong digest at the next change of the partition map.

**Cause.** Every success discarded the remaining maps, although the checkpoint still had its record. The leader did not know where the record ends.

**Fix.** The last map carries `end_step`. The job and its checkpoints remain a replay until that step.

**Test.** `test_shortened_replay_is_extended_along_its_record`.

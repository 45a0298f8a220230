# The only intact replica was deleted as surplus

**Found by** a review of the [deletion of surplus replicas](surplus-replicas.md), which no release had.

**Symptom.** A holder returned while the two other replicas had damage that the scrub had not reached. Its replica was deleted, and the results were lost.

**Cause.** The leader trusted the inventories. The scrub reads 4 MB/s, so on a worker with many jobs, damage can stay unnoticed for days.

**Fix.** The leader first has both kept replicas verified. A result counts only while its order lasts, so each deletion follows a new read. That costs two reads of each piece with a surplus.

**Test.** `test_the_only_intact_replica_is_not_deleted_as_surplus`, which failed without the fix, and `SurplusReplicaTest.TheDeletionWaitsUntilTheKeptReplicasAreVerified`.

# Idle workers loaded shards into memory that a job still used

**Found** by an independent test of the core. During `update --workers 8`, a machine with a limit of 1,105 MiB used 1,153. During a pause of one member, a machine with a limit of 428 MiB used 496.

**Cause.** The leader charges a move or a recovery with the next generation's memory alone. [Members](move-prefetch-exceeds-reservation.md) respected that, but an idle worker kept the shards that it read ahead, beside the running generation.

**Fix.** No worker keeps them. Every read ahead fills only the page cache or the dataset cache, which also removed the code that handed the shards to the next run. Reserving that memory instead would have needed a charge in each of the four places that choose spares.

**Cost.** A spare reads its shards again from those caches, as the members of a move already did. For the main job's partitions, such a load takes [0.3 to 0.6 s](../time-breakdown.md#the-table).

**Test.** `WorkerRecoveryTest.SpareKeepsNoShardsThatItReadAheadOfAMove`. It and its neighbor had required the handover, and now require the second read.

# Surplus replicas were never deleted

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** After restarts of workers, the pieces of finished jobs took up to 2.2 times their bytes.

**Cause.** A lost worker's pieces are copied at once, and retention selected files only by step and generation.

**Fix.** When a finished job is fully safe, the leader keeps each cache and results piece on the two machines whose usable workers have run longest, and releases the other replicas. The original case now ends at 1.01 times the bytes. This deletes replicas of saved steps, so a release takes effect at once on both sides:

- The leader's index drops the holder when it gives the order. Repair, `drain` and later releases thus never count a replica that is about to go.
- The worker drops the piece from its inventory when it reads the order, before any disk operation. A later leader thus never counts it either.
- The worker gets no copy order for that job until it has confirmed the deletion.

A fixed ranking of holders by hash was considered first. It rules out two leaders deleting different replicas, but not a drain that counts a doomed one, and it would copy again after each restart of a flapping worker.

**Tests.** `test_a_surplus_replica_is_deleted_after_its_holder_returns` failed without the fix. `SurplusReplicaTest` covers drains and downloads. The simulation's retention check forbade any deletion of a retained piece; it now requires two other machines at that moment, and 41 seeds of its first range delete a surplus.

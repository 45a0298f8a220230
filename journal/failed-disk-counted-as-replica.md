# Replicas on a failed disk were never re-created

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** After ext4 shut down under an idle worker, a results piece kept one readable replica, the worker stayed `idle` and the metric 0.

**Cause.** A piece left the inventory only if it was missing or damaged, and the storage monitor saw no read errors.

**Fix.** A piece whose read fails twice is reported as unreadable, so the leader copies it. The worker keeps verifying it, and reports it again if that succeeds. A read error also starts a probe of the disk. Ignoring all replicas of a worker with a storage error was rejected, because a full disk still serves them.

**Test.** `DiskErrorTest.UnreadablePieceIsNoReplicaUntilTheDiskRecovers`, `StorageFaultTest.ReadErrorsOfTheWholeDiskAreAStorageError` and `RunningJobTest.RecoveryWaitsForAnUnreadableReplica`.

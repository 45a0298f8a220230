# Interrupted transfers started again at offset 0

**Found by** the outside check of 0.2.0 (sizes).

**Symptom.** A cut of 3 s failed a restore that had run for 20 s. With a link of 1 MB/s that reset each connection after 3 MB, a finished job was rolled back, as in the [full-size run](full-size-run.md).

**Cause.** Restores, replication and repairs all discarded what they had transferred, and progress did not extend the restore's deadline.

**Fix.** Each continues at its offset, and each chunk renews the restore's deadline. A reset after progress is retried without a report, since the leader would choose another target.

**Test.** `LargeTransferTest`, `StorageFaultTest.RestoreContinuesAfterResets` and `test_a_transfer_of_several_timeouts_survives_repeated_resets`.

**Not changed.** The default `--shutdown-timeout` has [its own entry](short-shutdown-timeout.md).

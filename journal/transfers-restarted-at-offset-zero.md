# Interrupted transfers started again at offset 0

**Found by** the outside check of 0.2.0 (sizes).

**Symptom.** A cut of 3 s failed a restore that had run for 20 s. With a link of 1 MB/s that reset each connection after 3 MB, a finished job was rolled back, as in the [full-size run](full-size-run.md).

**Cause.** Restores, replication and repairs all discarded what they had transferred, and progress did not extend the restore's deadline.

**Fix.** Each continues at its offset, and each chunk renews the restore's deadline. A reset after progress is retried without a report, since the leader would choose another target.

**Test.** `LargeTransferTest`, `StorageFaultTest.RestoreContinuesAfterResets` and `test_a_transfer_of_several_timeouts_survives_repeated_resets`.

**The original case** fails since the [synchronous start](synchronous-start.md), and a second review found no bug in that. It derives the link's rate from the first cache piece, which now has 65 bytes. At 2 bytes per second no handshake ends, so its control fails too. With `--synchronous-steps 0` the piece has 33 MB and the case passes. No test covered the renewed deadline; `test_a_restore_of_over_two_timeouts_survives_a_short_cut` does, for a model piece, with which it fails on 0.2.0, and for a cache piece. It compares the digest with an undisturbed job's.

**Not changed.** The default `--shutdown-timeout` has [its own entry](short-shutdown-timeout.md).

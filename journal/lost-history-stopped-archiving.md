# A lost history piece stopped archiving

**Found by** an independent test of the core.

**Symptom.** Once a history piece was on no worker and in no archive, no later step was archived.

**Cause.** Partition 0 had to copy every history piece before the model.

**Fix.** It waits half a failure timeout for the leader's copy order, and then archives without the piece. A piece that returns is in the next entry.

**Test.** `ArchivedHistoryTest.CheckpointIsArchivedWithoutALostPieceUntilItReturns`.

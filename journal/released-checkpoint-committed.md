# A checkpoint was saved after its deletion had been ordered

**Found by** the outside check of 0.2.0 (storage).

**Symptom.** With delayed reports, `saved_step` became 1000 while a piece of it had no replica. Step 500 was then deleted, and the job had no weights left.

**Cause.** One partition's receipt of a later step raises `min_pending_step`, which lets workers delete the pending checkpoint. The commit did not consult it, and trusted inventories from before the deletion. Moves and cancellations replace a pending checkpoint through the same code.

**Fix.** `get_uncommitted_checkpoint` returns no released checkpoint. The mark need not be stored: the partition that caused it never sends the earlier receipt to a new leader.

**Test.** `RunningJobTest.ReleasedCheckpointIsNotCommittedFromOutdatedInventories`, and the [simulation](simulated-storage-faults.md).

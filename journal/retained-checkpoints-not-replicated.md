# Only the latest checkpoint was repaired and drained

**Found by** the outside check of 0.2.0 (storage and operations); leases and uploads were its leads.

**Symptom.** With `--keep-checkpoints 3`, two drains left only the latest step. Leased steps and unused uploads were not copied either.

**Cause.** Repair and drain read only the latest manifest.

**Fix.** They cover every retained or leased checkpoint, and an upload whose target leaves. Older checkpoints' pieces come from the inventories, and a stored `piece_count` shows when one is on no live worker. Storing the older manifests was rejected: it multiplies the store's size, and jobs of 0.2.0 or from a rollback would still need the inventories.

**Test.** `RetainedCheckpointTest` and `LeaderTest.UnusedUploadIsCopiedOnlyAfterATargetIsLost`.

**Cost.** A repair copies up to `--keep-checkpoints` times as much. For an older checkpoint that 0.2.0 saved in an earlier generation, only a missing model is noticed, since its piece count is unknown.

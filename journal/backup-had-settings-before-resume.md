# The backup of a resumed job had its earlier settings

**Found by** an independent test of operations.

**Symptom.** A job was resumed with more steps or another rate, and exported with `--checkpoint` while it was queued. The restored job ended at the old step count, or trained at the old rate.

**Cause.** The export copied the manifest, whose settings are those at the time of the checkpoint.

**Fix.** The exported manifest has the job's current settings. The summary still describes the saved weights, and an archive gets the new settings with its next checkpoint.

**Test.** `test_the_backup_of_a_waiting_job_has_the_settings_of_its_resumption`, which failed without the fix.

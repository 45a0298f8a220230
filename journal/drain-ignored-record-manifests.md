# A drain did not wait for the record of a job without a checkpoint

**Found by** an independent test of rollbacks, as a lead.

**Symptom.** `drain` succeeded while the machine held one of the two copies of a queued job's record. With one more lost disk, a rollback would have lost the job.

**Cause.** The drain examined only checkpoints.

**Fix.** It also waits for a record manifest that the machine may hold. A worker of another build holds none, so a rolling upgrade does not wait. `remove-machine` gives up files by design, but now waits until the workers have stored the removal itself, if enough of them are up.

**Test.** `LeaderTest.DrainWaitsForTheRecordManifestOfAQueuedJob`.

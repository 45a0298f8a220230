# A late worker's manifest undid a cancellation made after a rollback

**Found by** a review of the rollback guard, as a lead.

**Symptom.** Only one worker had stored a job's latest manifest, and the guard ended without it. The job was cancelled, the worker returned, and the job ran again.

**Cause.** The manifest with the highest step and revision replaced the job's whole record, and revisions restarted from the old store's.

**Fix.** A revision is at least the leader's term, so it exceeds the lost ones. A manifest of a higher step is still adopted, but a cancellation or resumption of a later term is carried over to it.

**What remains.** A resumption that asked for fewer steps than the late manifest has is replaced by it. Ignoring that manifest was tried. An independent test showed that its worker then stored no other manifest of the job, which blocked a drain, and that it was adopted much later. Deleting it instead would lower a step that may have been reported as saved. `test_late_machine_undoes_no_successful_resumption` is expected to fail.

**Test.** `LateManifestTest` and `test_higher_manifest_of_a_late_machine_blocks_no_drain`.

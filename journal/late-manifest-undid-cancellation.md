# A late worker's manifest undid a cancellation made after a rollback

**Found by** a review of the rollback guard, as a lead.

**Symptom.** Only one worker had stored a job's latest manifest, and the guard ended without it. The job was cancelled, the worker returned, and the job ran again.

**Cause.** The manifest with the highest step and revision replaced the job's whole record, and revisions restarted from the old store's.

**Fix.** A revision is at least the leader's term, so it exceeds the lost ones. A manifest of a higher step is still adopted, but a cancellation or resumption of a later term is carried over to it. If such a resumption has succeeded, the manifest is ignored. If it has not, and asked for fewer steps than the manifest has, the earlier settings return.

**Test.** `LateManifestTest`.

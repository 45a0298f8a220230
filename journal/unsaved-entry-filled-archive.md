# An archived step that was never saved stopped archiving

**Found by** an independent test of the storage fixes. It was a regression of [unsaved-step-replaced-archive.md](unsaved-step-replaced-archive.md).

**Symptom.** With `--keep-checkpoints 1` and space for 2.6 checkpoints, a crash between the publication and the commit of step 300 left steps 200 and 300 in the archive. Every later step failed with "No space left on device".

**Cause.** Only the publisher's process or the next publication deleted the surplus entry, and that publication needs space for a third one. Also, `prune_archive` took the saved step of any generation as confirmation of its own.

**Fix.** A worker that finds the archive full deletes the entries that the next publication would delete, provided that one up to the saved step remains. `prune_archive` compares the generation too, so `ArchiveRetentionTest` now lists the saved checkpoint in its `Retention`, as the leader does.

**Test.** `FullArchiveTest`.

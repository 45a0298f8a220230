# An unsaved step replaced the saved one in the archive

**Found by** an independent test, as a lead from the code.

**Symptom.** With `--keep-checkpoints 1`, the archive held step 20 alone while step 10 was the saved one.

**Cause.** The publisher deleted old entries before its step was saved.

**Fix.** It keeps the saved steps until the leader reports the new one as saved. A final checkpoint still replaces them at once: it holds the job's result, and the workers may be gone as soon as it is saved.

**Test.** `ArchiveRetentionTest`.

**Cost.** If a job ends before its latest archived step is saved, the archive keeps one more entry.

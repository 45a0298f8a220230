# After a power cut, the leader discarded intact caches, and a replay failed

**Found** by an independent check of clients' records. The cut fell between a commit and its save, in a job's first generation, and the two holders of one cache started 8 s after the other workers. After 3 s, the step was saved without its caches. The job rebuilt them although they returned, so its digest changed, and a replay failed.

**Cause.** A missing cache is given up once a later generation runs without the caches. A new leader that hears from no member aborts the generation, which raises its number and keeps `restores_caches`. That field is false for a first generation, so the aborted one passed for a later start without caches.

**Fix.** Only a generation whose members have been assigned counts as started.

**Cost.** A first generation now waits for absent holders as later ones do, so it can also meet [the open 503](unsaved-commit-blocked-progress-replies.md).

**Test.** `AbortedFirstGenerationKeepsTheCachesOfAbsentHolders`. Its first version lost the members one by one, which started a generation with caches, and so passed without the fix.

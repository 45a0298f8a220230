# After a power cut, one job's unsaved commit made `list` answer 503 without an end

**Found** by an independent test of operations, in two forms. A power cut fell between a commit and its save. Then either both holders of a cache stayed off, and the job could not run without them, or every worker returned with an empty directory. The job's `status`, `export` and `cancel`, and every user's `list`, got 503.

**Cause.** After a restart of all coordinators, a committed step may have been reported as saved, so the progress waits for its save or revocation. Neither could happen. The save waited for the cache, which was given up only by a later generation. A revocation needs the earlier weights.

**Fix.** After three failure timeouts, such a step is saved although a cache or result has no live holder, if two absent machines have it. So the job is then like any other whose holders went down after a save. If the weights of both steps are lost, the progress is served with `data_state` `lost`. Any other such 503 now includes why the job is stalled.

**Rejected.** Dropping the caches would change the digest of a job whose machines return. Revoking a commit whose weights are lost would make a disk that returns after all delete the only copy.

**Regressions.** An independent retest found two.

- The first version did not count the absent machines, and saved a step whose cache one of its two holders had lost. `StepIsNotSavedWithACacheOnOneAbsentMachine` failed without the count.
- **Open:** while the weights of both steps are missing, the reply has the earlier step as `saved_step`, although a former leader may have reported the later one. The retest saw 23, then 22 with `data_state` `lost`, then 23 when the workers' directories returned. Reporting the later step would call a step saved that perhaps never was. The fix was kept, because a list that fails for every user without an end is worse.

**Also open.** While every holder of the committed weights is down, or a cache's only remaining holder is, that job's progress and any list that includes it still get 503, because the saved step is unknown.

**Tests.** `UncertainCommitTest`. `SavedStepDoesNotFallWhileAllWeightsAreMissing` and `ProgressIsServedBesideACacheOnOneAbsentMachine` are expected to fail.

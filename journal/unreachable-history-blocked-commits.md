# A history piece that could not be copied blocked every commit

**Found by** an independent test, as a lead from the code.

**Symptom.** With scripted workers, no step was committed while the piece's only holder was live and no copy arrived.

**Cause.** A commit waited for two replicas of an already saved history piece, unless it had none.

**Fix.** It waits for one failure timeout. The previous step depends on the same single copy, so the commit adds no risk, and the repair continues.

**Test.** `RunningJobTest.HistoryPieceThatCannotBeCopiedDelaysACommitOnlyForATimeout`.

# A job that could not leave its start reserved memory for a rollback

**Found by** an independent test of [the rollback](late-plateau-missed-accuracy.md), which caused it.

**Symptom.** A default job of width 1,024 reserved 1.54 GB per worker instead of 1.06, and was refused under a limit that it fits.

**Cause.** The estimate compared the job's steps with the shortest possible start, 128 steps. That job's start has 1,707.

**Fix.** `may_speculate` uses the job's own start.

**Test.** `RollbackTest.OnlyAJobThatCanEndItsStartMaySpeculate`.

# A replay had another synchronous result than a job that was resumed on other workers

**Found by** an independent test of [the rollback](late-plateau-missed-accuracy.md), which caused it.

**Symptom.** A job ended in its speculative period on 4 workers, and was resumed on 2 without further steps. The replay of that run succeeded with another digest.

**Cause.** The resumed job kept the `synchronous_weights` of the first map, to save their passes. The replay computes the result on the map that the history records for it, which was the second.

**Fix.** Whenever a job computes its results, it computes those weights too.

**Test.** `RollbackTest.ARepeatedResultIsComputedOnItsOwnPartitionMapAsInAReplay`.

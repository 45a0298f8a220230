# A replay's last losses differed after a result on other workers

**Found by** an independent test of the core, which reproduced a difference that had been seen once.

**Symptom.** A job was cancelled after its final checkpoint, and resumed on 2 workers instead of 3. The last record of its replay had losses that differed by about 1e-9. The weights were equal.

**Cause.** The resumed job kept the last step's evaluation from the first map. The history names only the second map for the result, so the replay evaluated there. [The synchronous weights](synchronous-result-kept-across-maps.md) had the same fault.

**Fix.** Whenever a job computes its results, it discards an earlier final evaluation and makes it again.

**Cost.** At most one more forward pass for a repeated result. The last record's metrics can then change in their last digits, as those of the result already did.

**Test.** `StoppingTest.ARepeatedResultEvaluatesTheLastStepOnItsOwnPartitionMapAsInAReplay`.

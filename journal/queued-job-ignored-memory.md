# A queued job did not shrink if only memory was short

**Found by** the outside check of 0.2.0, in liveness, as a lead from the code.

**Symptom.** With enough workers, of which one lacked the memory, a resumed job stayed `stalled`.

**Cause.** The shortage was judged by the number of workers.

**Fix.** It is judged by the number that have the memory.

**Test.** `JobRecoveryTest.QueuedJobShrinksToTheWorkersThatHaveTheMemory`.

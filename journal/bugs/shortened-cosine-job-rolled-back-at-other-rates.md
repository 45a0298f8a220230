# A shortened cosine job rolled back at learning rates that it never had

**Found by** an independent test of resumptions. A cosine job of 2,000 steps was cancelled at step 235, resumed with `--steps 235` and then with `--steps 250`. It reached an accuracy of 0.509, against 0.695 with `--staleness 0`.

**Cause.** A rollback took the learning rates from the state's `applied_settings`. The resumption that took no step overwrote them when it recorded its result, so the steps 129 to 235 were repeated on a cosine of length 235.

**Fix.** Each speculative step also stores its settings in `rollback_state`, and a rollback reads those. This adds a few bytes to a checkpoint.

**Test.** `RollbackTest.ACosineJobShortenedToItsSavedStepRollsBackAtTheOriginalLearningRates`.

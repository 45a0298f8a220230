# A captured loss of small magnitude disabled the guard

**Found by** an independent test of captured models.

**Symptom.** With a loss of about 0.0002, dropout and a cut of 75%, a default job ended at 12.7% against 87.7% with `--staleness 0`. It had no alarm while its loss rose 5.5-fold.

**Cause.** The loss scale of every multiclass job had a floor that presumes an unscaled cross-entropy, so every signal was 3,000 times too small.

**Fix.** Only the built-in cross-entropy has the floor. Every limit of any other loss, including `--loss focal`, is a share of that loss. The original case now also lacks the [evidence](../stale-evidence.md) for stale rows, and has the weights of its reference.

**Test.** `ExchangeModeTest.TheScaleOfALossOtherThanTheCrossEntropyChangesNoDecision`.

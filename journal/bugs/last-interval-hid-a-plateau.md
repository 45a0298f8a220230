# The last interval of the speculative period was not always judged

**Found by** a review of [the rollback](late-plateau-missed-accuracy.md), from the code.

**Symptom.** A cosine job of 400 to 510 steps had one complete interval, which begins while the loss still falls quickly. So it kept its stale steps on almost any plateau.

**Cause.** An interval's length is the sum of its steps' shares of the full learning rate, and only a complete interval was judged. Rounding did the same to the fourth interval of every start with an odd length, such as the 427 steps of `--learning-rate 0.003`.

**Fix.** The period's last step judges the incomplete interval, with a limit in proportion to its length.

**Cost.** If only a few steps are left for it, dropout can hide the decrease, and the job rolls back needlessly. No job of the matrix did.

**Test.** `SpeculationTest.AnIncompleteLastIntervalShowsAPlateauToo`.

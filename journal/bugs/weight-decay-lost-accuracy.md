# With layer normalization and weight decay, a default job was 3 points behind

**Found by** an independent test of training.

**Symptom.** With `--layer-norm --weight-decay 0.0005`, 7 of 8 seeds missed, and the mean gap was -2.89.

**Cause.** The model fits its labels, and later has a loss spike after which it generalizes better. No rule objected during the start, so the guard damped that spike.

**Fix.** A job leaves its synchronous start only on [evidence](../stale-evidence.md). All 8 seeds now have a gap of 0.

**Test.** `test_default_job_without_evidence_of_stability_has_the_bits_of_its_reference` and `SynchronousStartTest.AGeneralizationGapKeepsTheJobSynchronous`.

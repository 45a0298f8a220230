# Training that became unstable after the start missed by several points

**Found by** the accuracy matrix.

**Symptom.** On `rare-labels`, 8 of 20 seeds were over a point behind at some last step, by up to 8.6.

**Cause.** Such a model overfits, and its later spikes amplify any deviation from the synchronous weights.

**Fix.** It has a generalization gap at the end of its start, and so lacks the [evidence](../stale-evidence.md) for stale rows. An instability without any such sign remains possible.

**Test.** `test_job_that_becomes_unstable_after_its_synchronous_start_is_within_the_limit`, which is no longer expected to fail, and has four seeds.

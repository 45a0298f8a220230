# A shrink before the first checkpoint was forgotten by `--resume-from`

**Found by** an independent check of clients' records.

**Symptom.** A job lost a worker before its first checkpoint and restarted on fewer. Its continuation reported `digest_comparable`, with another digest than an undisturbed job of that size.

**Cause.** The [model state's mark](restore-reset-digest-comparable.md) records a map that changes between steps. This job had its rebalanced map from step 1, as would its replay.

**Fix.** A submission that brings its own map, in a checkpoint or a replay, is comparable only if that map is the one that a new job would get.

**Test.** `test_a_shrink_before_the_first_checkpoint_makes_a_continuation_incomparable`, which failed without the fix.

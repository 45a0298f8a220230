# A short soak failed on a spare worker

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** A soak of 240 s failed its resource check on a worker that had stored almost nothing in the first half.

**Cause.** The check assumes that every process has had every role by the middle, which takes a run of 25 minutes.

**Fix.** From 25 minutes on the check is unchanged. In a shorter run, growth up to a peer's earlier peak is undecided, and more is still a violation.

**Test.** `test_only_a_short_soak_lets_a_worker_grow_to_the_size_of_another`, which failed before the fix. A rerun of the original soak passed with no undecided series, so it did not exercise the change.

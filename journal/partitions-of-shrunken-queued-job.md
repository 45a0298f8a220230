# The progress read past an array

**Found by** the outside check of 0.2.0, in jobs, by reading the code.

**Symptom.** A job that shrank in the queue and was then cancelled listed its old partitions with the new layout's shares.

**Cause.** `format_partitions` assumed one size for both.

**Fix.** Such a job lists no partition, like a queued one.

**Test.** `RunningJobTest.AJobThatShrankAndEndedInTheQueueListsNoPartition`. It failed before the fix.

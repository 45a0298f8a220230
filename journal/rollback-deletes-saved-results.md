# A rollback of the store deleted intact results

The outside check of 0.2.0 (storage) restarted a sole coordinator's machine on an old disk while another machine was late. The healthy workers deleted the results of a succeeded job.

**Cause.** The guard ends with one machine missing. The only remaining manifest was on that machine, and the leader released every piece of a generation that it had passed.

**Fix.** A guard that ends without some workers, on a store that may be old, records them and the checkpoints above each job's manifest. Workers keep those until the missing ones reply or are removed, or the job saves a later step. Keeping every higher step instead would let abandoned checkpoints pile up while a machine is away. The cost is the space of those pieces. [A second fix](old-disk-counted-as-evidence.md) keeps the guard from ending in the original case.

**Test.** `RollbackRecoveryTest.PiecesAboveTheSavedStepAreKeptUntilTheMissingWorkerReplies` failed without the retention.

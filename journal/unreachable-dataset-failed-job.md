# An unreachable dataset failed a job after an hour

**Found by** a comparison of the documents with each other: the guarantees allow only a stall.

**Symptom.** The job failed at its 120th attempt.

**Cause.** One limit covered every kind of failed run.

**Fix.** Runs that lack their shards or checkpoint do not count toward it. Other errors fail the job only if they occur on three machines, or on all. A job whose dataset was deleted now stalls until it is cancelled.

**Test.** `JobRecoveryTest.UnreachableDatasetStallsTheJobForHours`.

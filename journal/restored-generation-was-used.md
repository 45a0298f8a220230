# A job's step fell within one generation after a rollback

An independent check of client records saw `running, generation 1, step 58` and then `queued, generation 1, step 0`.

**Cause.** A restored job gets its manifest's generation plus one. If a generation had started since that manifest, this was its number, and only a worker with a higher one raised it again.

**Fix.** No worker can know a restored generation except from the lost records, so an equal one raises it too. The restored record also keeps a later resumption's dataset location, which the same check found by reading and which has no test.

**Test.** `RestoredGenerationExceedsThatOfAWorkerThatRepliesLater`, which failed before the fix.

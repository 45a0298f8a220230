# After 3 s without another rack, both replicas stayed in the job's own rack

An independent test of storage made one of three racks unreachable during a checkpoint. Every later step was saved only in the job's rack, whose loss then destroyed the weights.

**Cause.** After failures on two machines a member used its own rack, without trying the third one. The failures were remembered for the whole generation, and so were slow targets.

**Fix.** After a failure, a member prefers a rack without one. Both lists expire after a backoff, between two checkpoints. It doubles from one failure timeout to 10 minutes, because each retry may cost a timeout. A save still does not require two racks, or a cut-off rack would stop its jobs. Drains and `halograph_under_replicated_jobs` now count a missing rack of a job that is not running.

**Cost.** While a rack is cut off, each retry delays one save by up to two failure timeouts.

**Test.** `FailedTargetIsReplacedByOneInAFurtherRack`, `OtherRackIsTriedAgainAfterADoublingBackoff` and `CachesInOneOfTwoRacksAreUnderReplicated`.

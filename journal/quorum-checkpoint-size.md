# Checkpoints of a quorum job grew by kilobytes per step

**Found by** the outside check of 0.2.0 (scale).

**Symptom.** With 1,000 workers, each worker's model piece grew by 4.2 KB per step, and would have reached 34 MB in memory and in every checkpoint.

**Cause.** A step's participation takes about 4 bytes per partition, and records moved to a history piece only once there were 8,192.

**Fix.** A checkpoint also moves them once they exceed 1 MiB, which is twice what a job in lockstep keeps. Below that bound the piece grows as before.

**Test.** `StepHistoryTest.LargeParticipationRecordsDoNotAccumulateInTheModelState`.

**Not done.** A replay holds its whole record on every worker.

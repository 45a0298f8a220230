# A missing history piece hid that a step was not archived

**Found** as a lead by an independent test of the operator's tools, which read the code. It was reproduced only in a test of the leader.

**Cause.** A job's `archive_error` was the first worker's. If partition 0 lacked an old history piece, it read "step N is archived without piece", even when another worker had failed to archive its part. `train.sbatch` takes that text to mean that the archive has the step, and would have deleted its replicas.

**Fix.** A worker marks that notice in its report, and the leader shows it only if no worker has another error and one has seen the step complete. It adds one field to the control protocol.

**Test.** `LeaderTest.MissingHistoryPieceDoesNotHideThatTheStepIsNotArchived`.

# A large model's rollback state did not fit in its checkpoint

**Found by** an independent review of the speculative period, from the code. No such job was run.

**Cause.** A checkpoint's model state is one protobuf message of at most 2 GiB. Admission allows seven arrays of the model's size, or 74 million weights. A speculative job adds its rollback state and a synchronous result, so above about 49 million weights it could not have saved.

**Fix.** Such a job stays synchronous. The bound is 13 arrays, which allows for averaging in both states, or 40 million weights. Refusing the job would have made the backups of earlier releases unusable.

**Test.** `SynchronousStartTest.ItNeverEndsIfACheckpointCannotHoldTheRollbackState`.

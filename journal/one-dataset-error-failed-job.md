# One machine's dataset copy or proxy failed a job

**Found by** the outside check of 0.2.0, in liveness and inputs.

**Symptom.** A flipped bit in one copy's `format_version`, or status 407 from one machine's proxy, failed the job at once.

**Cause.** Any `kInvalidArgument` of a run was permanent.

**Fix.** No error of a dataset read is permanent, since the leader has read the same dataset. A failed run is repeated on a spare of another machine if there is one.

**Test.** `DatasetFaultTest.NoErrorOfOneMachinesDatasetIsPermanent` and `JobRecoveryTest.SpareOnAnotherMachineRepeatsAFailedRun`.

# Weights without a gradient allowed late passes

**Found by** a review of the [quorum's error measurement](quorum-prediction-errors.md).

**Symptom.** With slow owners of a class, a job on class-regions had no late pass. With 500 more feature columns, all zero, it had 336.

**Cause.** The error was a mean over all weights, and those of all-zero features and inactive units have none.

**Fix.** The mean covers the weights whose gradient is not zero in that step. The job now has no late pass.

**The remaining miss was not the quorum's.** With slow owners of a class, class-regions was still 1.3 behind at step 130, in a run without any late pass. With fp32, the [synchronous start](synchronous-start.md) and no extrapolation, its worst step is -0.4 in the runs that have late passes, as in lockstep.

**Tests.** `PredictionErrorMonitorTest` and `test_quorum_with_slow_owners_of_a_class_is_within_the_limit_at_any_last_step`. The promise checker's workload `guarded-quorum` has late passes and int8 with the guard on, and its test requires both.

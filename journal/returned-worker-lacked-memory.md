# A worker that returned with less memory kept its partition

**Found by** a review of recoveries.

**Symptom.** A member restarted with a memory limit below the job's reservation. It got its partition back although a spare had the memory.

**Cause.** Only spares were compared with the reservation.

**Fix.** A recovery gives that partition to a spare that fits. Without one the worker keeps it, because the reservation has a margin and repeated crashes exclude the worker anyway.

**Test.** `RunningJobTest.WorkerThatReturnsWithTooLittleMemoryIsReplacedIfASpareFits`, which failed without the fix.

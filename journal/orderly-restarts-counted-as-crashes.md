# Orderly restarts of a cluster counted as crashes

**Found by** an independent test of results.

**Symptom.** After five interruptions, `train` excluded a healthy worker, shrank and ended with other weights.

**Cause.** Only the old leader knew that the workers had shut down. The new one saw restarted members, and counted a crash. It also counted a real crash for a second time.

**Fix.** The job's record says that its generation has an outage, and a leader counts no fault for one that it inherits.

**Test.** `JobRecoveryTest.OrderlyRestartsOfTheClusterAreNoFaults`.

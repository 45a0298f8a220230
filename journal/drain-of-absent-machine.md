# `drain` released a machine that was down with the only copies

**Found by** the outside check of 0.2.0 (jobs, operations and storage); the metric also by an independent test of operations.

**Symptom.** `drain` exited with 0 for a paused, crashed or restarting machine, and `export` failed once it was switched off. `halograph_under_replicated_jobs` was 0 with no replica left.

**Cause.** Only live inventories counted, and a piece without a live holder passed as replicated. After 60 timeouts the leader also forgot such a holder.

**Fix.** `replica_status` has one definition of a safe file for repair, drain and the metric. A drain waits for every unsafe piece that a known worker holds or may bring back. A piece whose holders were removed still counts in the metric, but delays only the drain of a machine whose own files are unknown. A worker that may hold the last replica of a piece of the latest manifest is not forgotten.

**Test.** `replica_status_test.cc`, `RetainedCheckpointTest.SoleHoldersAreNotForgotten` and `test_a_machine_that_is_down_with_the_only_copies_is_not_drained`.

**Cost.** While both holders of any job's latest checkpoint are down, every drain waits until one returns or both are removed.

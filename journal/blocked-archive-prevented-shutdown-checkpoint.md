# SIGTERM saved nothing while the archive blocked

**Found by** the outside check of 0.2.0 (services).

**Symptom.** The workers exited after 25 s, and `saved_step` stayed 195 of 1,232.

**Cause.** The archive was written before the replicas, with a timeout of 30 s.

**Fix.** The archive has its own thread. While a member shuts down, no member's receipt waits for it beyond half the shutdown timeout. The worker does not exit before its timeout while it writes the archive, which may be the only copy that outlives a Slurm allocation. A shorter timeout for each operation would not have covered a slow archive.

**Test.** `BlockedArchiveTest`.

# No leader was elected while etcd's disks were slow

**Found by** an independent test of the core under faults.

**Symptom.** With 0.25 s per `fdatasync`, the API had no leader for the 60 s after a crash, although etcd committed every write.

**Cause.** The campaign's transaction outlasted the timeout of its first attempt, but was applied. Its retry failed the comparison, so the candidate took its victory for a defeat and revoked it.

**Fix.** After a failed comparison, the candidate reads whether the leader's key has its lease. That alone failed with 0.35 s per sync, because the two writes of a campaign had used up the lease. The winner now renews it first.

An independent test of this fix still found no leader for 31 to over 50 s at 0.45 s per sync, where the abandoned attempts use up a request's 2 s. On a loaded host, so did 0.35 s. The election's writes therefore make one long attempt, at the member that has just answered a read.

**Cost.** If that member fails between the read and the write, the election takes up to 4 s longer.

**Test.** `test_leader_is_elected_on_slow_disks`. It failed once on an overloaded host, which 26 further runs did not repeat. With ten at a time on two busy cores they took up to 42 s, near its limit of 50 s for the election. `strace` stops etcd at every system call, which is the likely cause, but that was not isolated.

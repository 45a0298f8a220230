# An interrupted `cluster up` blocked its directory

**Found by** an independent test of operations, as a lead.

**Symptom.** After a crash or a failed write during the first `cluster up` or `cluster init`, every later attempt said that `credentials` exists already.

**Cause.** The credentials precede cluster.json, and could not be told from a user's own.

**Fix.** A marker file exists from before the credentials until cluster.json is written. With it, they are replaced.

**Test.** `test_up_can_be_repeated_after_a_crash_before_its_cluster_file`, which failed without the fix.

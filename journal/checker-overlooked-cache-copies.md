# The promise checker overlooked copies of a cache

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** It accepted a cache rebuild although a copy had been made between its last poll and the restart.

**Cause.** It estimated the restart from its polls.

**Fix.** It records the job's log at each change of generation or state, and takes the time of the leader's event.

**Test.** `test_only_a_copy_after_the_restart_justifies_a_cache_rebuild`, which failed before the fix.

# A test expected a cache rebuild at a fresh step

**Found by** one full run of the tests.

**Symptom.** `test_caches_are_rebuilt_when_both_replicas_are_gone` counted no rebuild.

**Cause.** Timing decides which step the test saves. It was step 38, within a fresh period of the guard, and fresh steps read no cache.

**Fix.** The job runs without the guard, so every step that the test can save is stale. The faults and assertions are unchanged.

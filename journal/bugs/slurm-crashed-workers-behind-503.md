# `train.sbatch` restarted coordinators without the workers that they wait for

**Found** by an independent test of the operator's tools. On four nodes, the coordinators and workers of two were killed. The allocation idled until the 900 s of `halograph wait` had passed.

**Cause.** After a restart of the store, the leader answers 503 until the holders run. The script restarted workers only after a reply that showed a stall.

**Fix.** Wherever no coordinator answers, it restarts crashed workers together with the coordinators. That costs one more job step per unanswered poll. A job whose members crash beside running coordinators still ends at the requeue limit.

**Test.** `test_a_crashed_worker_for_which_a_restarted_coordinator_waits_is_restarted`.

# Workers fall silent on an overloaded host (open)

**Found by** the benchmarks and the test of wide failovers. With 1,000 workers on eight shared cores, four healthy ones were lost as silent. With 1,000 on 32 cores, the leader changed once without a fault, and checkpoints showed the job as `stalled`.

**A guess** was that heartbeats wait for the mesh's lock, which a preempted training thread may hold. A temporary build timed each part of the control thread's loop, and its wait for a core, in `test_wide_failover.py` with 400 workers on four cores of a loaded host. The test passed in both runs; the second was recorded.

| Waits above 0.3 s | Count | Longest |
|---|---|---|
| For a core, after a wake-up | 4,275 | 1.15 s |
| For the locks of the run and the mesh | 55 | 0.97 s |
| Blocked in any other part | 122 | 1.09 s |

No iteration was delayed by more than 1.4 s in all, against a timeout of 10 s. So heartbeats do wait for that lock, but no longer than for a core, and far less often. Publishing the mesh's figures without it was not built: it would remove 1% of the waits, and no longest one.

`python -m bench.worker_memory` with 125 workers on four cores, the 31 per core of the second observation, had one leader term and no stalled checkpoint. So that one may need the number of workers, or their common disk. Neither cause is known.

**Tests.** Both tests of `test_wide_failover.py` are expected to fail with `HALOGRAPH_TEST_WORKER_COUNT=1000`, the first on under ten cores. The second has not been run with that count.

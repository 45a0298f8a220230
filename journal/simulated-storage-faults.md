# Storage faults in the simulation

**Partly superseded:** the lists of machines, which [restart-rule](restart-rule.md) replaced.

The simulation passed with every storage bug of 0.2.0. It read no `is_drained`, checked no deletion when it happened, and looked only at the latest checkpoint. `RetentionChecker` now does all three, for every seed. Two new seed ranges add read errors, delayed reports, drains of stopped machines, and a rollback with a lost disk. The earlier seeds draw the same scenarios.

| Seeds from | Failures with the logic of 0.2.0 | With the fixes |
|---|---|---|
| 26,000,000 | 63 of 200 | 2 of 2,500 |
| 27,000,000 | 26 of 100 | 1 of 2,500 |

Any change of the code changes a seed's order of events, so these seeds no longer replay:

- **26,000,159 and 26,002,124** kept a surplus checkpoint after a rollback with a machine gone for good. The probable cause, a possibly saved step that stayed after a later generation had saved the same step, is fixed: `PossiblySavedStepIsReleasedOnceALaterGenerationSavesIt`.
- **27,000,817.** A sole coordinator's disk was emptied, and the first other worker to connect had started while its reads failed. It reported no list of machines, so the leader took the cluster for new and accepted a saved job's idempotency key again. It is [fixed](bugs/rollback.md#a-worker-with-an-unreadable-list-of-machines-counted-as-new).

The second range was corrected three times:

- With three coordinators, 2 of 300 seeds accepted a saved job again. All three stores had rolled back, one machine had lost its workers' files and another was down. The range therefore has a sole coordinator. The bug is [fixed](bugs/rollback.md#a-saved-job-was-accepted-twice-after-a-rollback-and-a-lost-disk), and the seeds from 28,000,000 have that fault.
- 4 of 1,000 seeds waited for a destroyed machine, as a sole coordinator now does by design. The simulated operator runs `remove-machine` when the refusal asks for it.
- Seed 27,000,031 emptied one machine, and before it returned, the coordinator's with the store. The only worker that knew the cluster was down, so the leader saw exactly what it sees in a new cluster, which docs/reference/guarantees.md excludes. If the fault would leave empty workers on two machines and no other worker up, the store now returns to a copy that has a list of machines. Independent reviews rejected two broader exceptions: skipping the fault with any empty worker, and skipping it although the store would not be empty.

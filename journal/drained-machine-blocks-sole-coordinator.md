# A machine that was off blocked a restarted sole coordinator

**Found by** an independent test of the storage fixes. It was a regression of [old-disk-counted-as-evidence.md](old-disk-counted-as-evidence.md).

**Symptom.** A machine was drained and switched off, and the sole coordinator, which shares its machine with a worker, restarted. The API answered 503, and nothing was saved, until the machine was started or removed.

**Cause.** Any two machines could save a step, so any absent machine might hold the only copy beside the store's disk. The record of the drain is no evidence, because the store may be old and the drain undone since.

**Fix.** The store names witnesses, and a step is saved only once their quorum holds its manifest (leader/write_quorum.h). Replaced witnesses keep that role until they hold a later list of machines, which exposes every older copy of the store. A restarted leader asks only the witnesses, unless it finds a rollback.

An independent test of the fix found three regressions, each now in `WriteQuorumTest`. Workers that stopped in turn left the last one as the only witness, so larger clusters keep two. Spares that got SIGTERM together took the quorum with them, so they now wait to be replaced. And SIGTERM waited for a save that had no quorum.

The first version needed two of three or more witnesses for a save, so that a restart could omit one. That stopped a running cluster whose other machines crashed together, and `test_job_backs_off_after_crashes_without_progress` failed. One witness now suffices.

**A restart of the coordinator alone** also waited for a missing witness, needlessly. A worker process that has run since the store's copy was written has lost nothing, so its machine counts as a replica. The store therefore records the processes on its own machine, and never during the guard, or a second restart would trust a worker on an old disk.

**What no design can fix.** Let machine A hold the store and a worker, and let B and C be the others. A cluster must survive one crash, so A and C save a step after B has crashed. If A's disk then returns to the moment of that crash, B starts and C is off, every byte that the leader can read is as after a power cut of all three at that moment, with C still off. No clock or counter on those disks can tell the two apart. Serving after the power cut thus means a falling `saved_step` after the rollback: `test_restart_without_one_of_three_machines_waits_for_its_removal` covers that limit. With more machines the same holds as long as any two can save.

Likewise, let C be known to be down. If A may restart without C, it also does so on an old copy of that state. So A and C must not save until B has stored that C is back: `test_returned_machine_replaces_the_last_witness` is expected to fail. The only alternative is to keep waiting for C at each restart of A, which takes one lost machine instead of two, and stops the whole API. Both waits need a store that shares its disk with a worker.

**Tests.** `test_drained_machine_does_not_block_a_restarted_sole_coordinator`, `test_sole_coordinator_restarts_without_one_of_three_machines`, their neighbors in test_store_rollback.py, and `WriteQuorumTest`.

# A machine that was off blocked a restarted sole coordinator

**Found by** an independent test of the storage fixes. It was a regression of [old-disk-counted-as-evidence.md](old-disk-counted-as-evidence.md).

**Symptom.** A machine was drained and switched off, and the sole coordinator, which shares its machine with a worker, restarted. The API answered 503, and nothing was saved, until the machine was started or removed.

**Cause.** Any two machines could save a step, so any absent machine might hold the only copy beside the store's disk. The record of the drain is no evidence, because the store may be old and the drain undone since.

**Fix.** The store names witnesses, and a step is saved only once their quorum holds its manifest (leader/write_quorum.h). Replaced witnesses keep that role until they hold a later list of machines, which exposes every older copy of the store. A restarted leader asks only the witnesses, unless it finds a rollback.

An independent test of the fix found three regressions, each now in `WriteQuorumTest`. Workers that stopped in turn left the last one as the only witness, so larger clusters keep two. Spares that got SIGTERM together took the quorum with them, so they now wait to be replaced. And SIGTERM waited for a save that had no quorum.

The first version needed two of three or more witnesses for a save, so that a restart could omit one. That stopped a running cluster whose other machines crashed together, and `test_job_backs_off_after_crashes_without_progress` failed. One witness now suffices.

**Cost.** If all witnesses are down, a machine that returns cannot replace them: `test_returned_machine_replaces_the_last_witness` is expected to fail.

**What remains.** A restart still waits for a machine that stopped together with the coordinator. With three machines, the leader sees the same after this history: the third machine crashed, the other two saved a step, the store's disk was rolled back, and the third machine returned while the second was down. Serving in the first case would forbid that save, and so stop a cluster of three at any single crash.

**Tests.** `test_drained_machine_does_not_block_a_restarted_sole_coordinator`, its neighbors in test_store_rollback.py, and `WriteQuorumTest`.

# A drained machine that is off blocks a restarted sole coordinator (open)

**Found by** an independent test of the storage fixes. It is a regression of [old-disk-counted-as-evidence.md](old-disk-counted-as-evidence.md).

**Symptom.** A machine was drained and switched off, and the sole coordinator, which shares its machine with a worker, restarted. The API answers 503, and nothing is saved, until the machine is started or removed.

**Cause.** Such a coordinator waits for all machines, also drained ones.

**Why the wait stays.** The record of the drain is in the store that may be old. Since that copy, the drain may have been undone, and a job may have saved steps on just that machine and the coordinator's. The other workers' lists of machines do not exclude that, since those workers may have been down. Excusing the machine could thus lower `saved_step`. Also, the store records only the start of a drain, not its completion. No code change was tried.

**Workaround.** `remove-machine`, before or after the restart.

**Tests.** `test_drained_machine_does_not_block_a_restarted_sole_coordinator` is expected to fail. `test_removed_machine_does_not_block_a_restarted_sole_coordinator` covers the workaround.

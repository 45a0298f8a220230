# The end of a job freed the memory of a paused or hung member

**Found** by an independent test of the core. With a limit of 2.5 reservations, a member of a job of two workers was paused, and the job was cancelled with `--no-save` before the leader had declared it lost. A second job of two workers then ran beside the paused process. The code showed the same for a member that is excluded for a hung training thread, because that worker stays live.

**Cause.** A lost worker retained its memory only if it still had a partition when it was evicted. The leader never learned whether a worker had freed anything.

**Fix.** Each heartbeat says whether the training thread still has a job loaded. The leader remembers that job's reservation, and charges it while the worker is lost, hung, or silent outside a job. Charging every worker until its confirmation was rejected without a trial: for one heartbeat after each preemption, the scheduler would see no memory for the preemptor. The hang reason alone would also have charged a worker whose checkpoint thread hangs, although that frees its job.

**Cost.** One field in the heartbeat. On a full machine, a hung member's replacement now waits until its process ends. A worker counts as silent after a quarter of the failure timeout, so a job could still start beside a process that was paused within that time, or whose leader changed before its eviction, until [a later fix](next-job-started-before-the-release.md).

**Tests.** `test_paused_member_of_a_cancelled_job_keeps_its_memory`, `SilentWorkerKeepsItsMemoryAlsoAfterItsLoss` and `HungWorkerKeepsItsMemoryUntilItReportsTheRelease`.

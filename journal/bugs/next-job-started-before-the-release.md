# A job started on memory that an ended job still held

**Found by** an independent test of the core. After `cancel --no-save` in a step of 8 s, the next job started at once on another worker of the host. Together they used 1,859 MiB of a limit of 1,592 for 5 s. The same cause [was known](cancellation-freed-paused-members-memory.md) for a member that had just been paused, and after a failover.

**Cause.** The leader charged an ended job's memory only to a lost, silent or hung worker, and stored it only then. A worker that had been given a smaller job was charged with that one.

**Fix.** A heartbeat names the job that is loaded, and the leader stores its reservation whenever it changes. A start, recovery or move waits while the memory that it needs is not released. The peak of that case is now 944 MiB.

| Option | Outcome |
|---|---|
| Count that memory as used | Not built: after each preemption, the scheduler would see none for the preemptor, and choose further victims |
| Withhold the assignments after the start | Not built: if the worker is paused, the job would hold workers that it cannot use |
| Delay only the job that needs the memory | By the code, its victim fits, restarts and is preempted again |
| **Delay the queue behind it too** | A release that takes three failure timeouts counts as a hang, so the queue continues |

**Cost.** Two writes of a worker's record per job. On a full host, a start waits for one more heartbeat, or for the aborted step.

**Tests.** `MemoryReleaseTest`.

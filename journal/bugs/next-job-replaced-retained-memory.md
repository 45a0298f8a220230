# A smaller job replaced a paused worker's retained memory

**Found** by an independent test of [the fix for cancelled jobs](cancellation-freed-paused-members-memory.md). A paused member of a large job was assigned to a small one before it counted as silent. After its loss, a second large job started beside its process.

**Cause.** The loss charged the worker with its assigned job, which it had never loaded.

**Fix.** The loss charges the larger of that and what the worker already retained. It costs nothing. [A later fix](next-job-started-before-the-release.md) covers a worker that still reports, but whose training thread hangs in the earlier job.

**Test.** `SilentMemberTest.KeepsTheMemoryOfAnEarlierLargerJobAfterItsLoss`.

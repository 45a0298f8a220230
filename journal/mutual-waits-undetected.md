# Workers that all waited for each other were not detected

This was a [known limit](exclusion.md#hung-threads). Each such worker answers probes and has no work, so no timeout applied. It takes a bug of the protocol, and none is known, so it was not reproduced with real processes.

**Fix.** A worker reports for how long all its threads have waited without a deadline, while no byte of a message arrived. Once every member reports three timeouts and no broken link, the generation restarts, and no worker is blamed. A cycle among only some workers is no evidence, because a waiting worker forwards relayed rows that another may still be computing.

**Tests.** `DeadlockTest` and `MeshWaitTest.CountsTheBlockedTimeUntilAMessageArrives`.

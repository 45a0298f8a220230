# Two of 5,000 new simulation seeds failed

**Found** by `KeepsEveryPromiseUnderFaults` with the seeds 810001 to 815000, at commit 149079d9.

## Seed 811724: a needed replica of a cache was deleted

A holder's machine failed silently just after it had confirmed its replica. A third holder returned 2.6 s later, and the leader deleted a replica as surplus, which left one. This was not shown on real processes.

**Cause.** The leader kept each worker's confirmations from its last heartbeat. It used the failed holder's, which had answered an earlier decision, for the new one. A confirmation also stayed valid for as long as another holder took to read its file.

**Fix.** Each request for a verification has an ID, which changes with the piece's holders or with the choice among them, and after a sixth of the failure timeout. A deletion needs the present ID from every holder that keeps the piece. A worker repeats its confirmation under a new ID without reading the file again, so a long verification still ends.

**Failed attempt.** The requests were first indexed by the piece's checksum. Pieces of one step with equal payloads share it, so they replaced each other's requests, and nothing was deleted.

**Limit.** A holder can still fail between its confirmation and the deletion, which equals a failure just after it.

**Cost.** A holder whose reports take over 1.7 s justifies no deletion. While a verification lasts, its holders get a directive every 1.7 s.

**Test.** `AConfirmationJustifiesNoLaterDecision` and `AConfirmationExpiresWhileAnotherHolderVerifies`.

## Seed 810639: a cache rebuild was called needless

The checker was wrong, and the product is unchanged. Eight segments were held only by two workers that got SIGTERM while their disks blocked. Both stopped serving, but their processes could not end, so the checker counted one as a reachable holder. The segments had been unreachable for 7.6 s at the rebuild, which is above the wait limit of 3 s. The first guess, that a blocked read counted as readable, was wrong.

**Fix.** The checker counts a worker as unreachable from the moment at which it stops serving.

**Test.** `CachesOfHoldersThatCannotFinishTheirExitAreRebuilt`, which failed with the earlier checker.

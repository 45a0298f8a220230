# A job kept training after SIGTERM, and starved its pending checkpoint

**Found** by the promise checker, once its limit for shutdowns [was restored](replaced-checks-are-less-strict.md). In one of seven shutdowns at 5 Mbit/s, a job saved nothing for 161 s, and trained about 100 more steps to its end. Its replica target received 29 of the link's 625 KB/s. A longer job would have reached `--shutdown-timeout` and lost those steps.

**Cause.** A shutdown pauses at its own checkpoint, which cannot begin while an earlier one is pending. A worker waited for that one only once, for 500 ms, and then ran further steps, whose rows took the link.

**Fix.** During a shutdown, a worker waits until the pending checkpoint is saved or its leader is gone. The job's other members then wait for it, so the steps of that time are the cost.

**Test.** `WorkerControlTest.AShutdownRunsNoStepsWhileAnEarlierCheckpointIsPending`.

The checker's scenario passed with the fix, on the seed that had failed. One run proves little there, because timing decides.

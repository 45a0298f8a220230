# A cancellation that only a late machine holds is lost (open)

**Found by** a review of rollbacks, as a lead, and reproduced on a local cluster.

**Symptom.** One of two machines was replaced, and a job was cancelled. The other machine, with the sole coordinator, returned with a disk from before both, and the replaced machine started. The job ran again, and continued after the replacement had returned.

**Cause.** No machine that was up knew the replacement, so the leader could not wait for it. When it returned, the job had a later manifest, and the leader reads only manifests that are ahead of its own.

**Attempts.** An inventory does not show a cancellation, so the leader requested a late worker's older manifests of unfinished jobs before it replaced them. It applied a cancellation in them unless its own record had a later request, by `request_leader_term` and `submission_sequence_number`. That took about 25 lines and no change of the protocol. Two conditions for the request were built:

1. The worker's list of machines has a version that the store has lost. The test passed in four of five runs. The cause of the failure was not established; the replacement may not have stored a list yet.
2. The manifest's revision is below the leader's term, and the rollback guard has ended. The test passed in five of five runs. The other tests of `test_store_rollback.py` had their expected results, and `simulation_tests` passed. Four cases of `coordinator_tests` failed that pass without the change; they were not analyzed.

Both kept a resumption made after the rollback, but undid one that the rollback had lost too. On a local cluster, with the coordinator on machine A, C replaced B and the job was cancelled. Then D replaced C and the job was resumed. Both requests were confirmed. A returned with its old disk beside B, the job saved a step, and C and D started. The job's state, in one run each:

| Code | C returns, then D | D returns, then C |
|---|---|---|
| Unchanged | running | running |
| Attempt 1 | cancelled, also after D's return | running |
| Attempt 2 | cancelled, also after D's return | cancelled on C's return |

**Not fixed.** Until D returns, A, B and C hold the same data whether or not the job was resumed. A leader that restores the cancellation in one history therefore undoes the confirmed resumption in the other. It cannot wait for D, which none of the three knows. Restoring resumptions too would limit that error to the time until D returns. That was not built: it must merge the resumption's steps, settings and layout into a job that has saved later steps since. Both attempts were discarded. No data is lost, and a second `cancel` stops the job.

**Test.** `test_late_machine_restores_a_cancellation` is expected to fail.

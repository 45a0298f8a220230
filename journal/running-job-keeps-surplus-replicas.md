# A running job's surplus replicas block its next save

**Found by** an independent test of operations. It was open in 0.3.0, which the rest of this file describes. [Replica placement](replica-placement.md) fixed it.

**Symptom.** Four workers each had 1.2 times the documented peak disk use. One was killed and restarted 3 s later. All four were then excluded with full disks, and the job trained on without saving.

**Cause,** from reading the code. Repair copies the saved step's caches at once. `release_surplus_replicas` skips unfinished jobs, so the third replicas stay until the next save, which needs their space. Failed replica targets are replaced by other workers, whose disks fill too.

**No fix was built or tried.** It was found too late to test a change that deletes a running job's replicas.

**Workaround.** The test passed with twice the peak use, and when the disks were enlarged after the stall, in one trial each.

**Test.** `test_job_saves_on_small_disks_after_a_worker_restarts`, expected to fail, has 1.1 times the peak use. It failed in both runs, and passes without the restart.

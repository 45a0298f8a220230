# The leader's faulty copy of a dataset stalled a recovery

An independent test of operations removed the leader's copy and killed a worker. The job stayed stalled although every other machine had the dataset, and submissions were refused.

**Cause.** Only the leader reads a dataset for planning, and its error counted as the job's.

**Fix.** A leader that cannot read the dataset for a move resigns. Each coordinator does so once per generation of the job, so a dataset that nobody can read costs at most three failovers.

For a submission or resumption, that rule would let every mistyped path cause a failover. So the leader first asks the other coordinators to read the same files. It resigns and answers 503 only if one can and none answers that it cannot. Otherwise the refusal names the coordinator. A paused coordinator delays such a refusal by 2 s.

**Test.** `test_job_shrinks_although_the_leader_has_lost_its_copy_of_the_dataset` failed without it. `test_submission_is_accepted_although_the_leader_has_lost_its_copy_of_the_dataset` did too. `test_dataset_that_no_coordinator_can_read_is_refused_without_a_failover` covers the refusal.

**With an archive.** An independent test hid a file system that held both the dataset and the archive. The archive's check came first and refused the submission, so the leader never resigned. It now comes second; `test_submission_is_accepted_although_the_leader_lacks_the_dataset_and_the_archive` failed before. [archive-marker.md](archive-marker.md) covers a leader that lacks only the archive's file system.

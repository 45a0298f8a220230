# An outdated dataset copy on the leader defined the job

An independent test gave five machines their own copies, of which the leader's had missed an update. A job of four workers failed, and one that fitted on that machine succeeded on the old data.

**Cause.** A job got the checksum of the leader's copy.

**Fix.** Every command that submits a job sends the checksum of the dataset at that path on the client. A leader with another one [hands over](leader-dataset-copy.md) if the other coordinators have it, and otherwise refuses. Comparing the coordinators' copies at each submission was rejected: a silent follower would delay every one, and a sole coordinator has none.

**Limit.** If the client cannot read the path, nothing says which copy is meant, and the leader's counts. So does it for the tester's script, which calls the API without a checksum.

**Test.** `test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader`, which failed before the fix.

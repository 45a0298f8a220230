# An outdated dataset copy on the leader defined the job

An independent test gave five machines their own copies, of which the leader's had missed an update. A job of four workers failed, and one that fitted on that machine succeeded on the old data.

**Cause.** A job got the checksum of the leader's copy.

**Fix.** Every command that submits a job sends the checksum of the dataset at that path on the client. A leader with another one [hands over](leader-dataset-copy.md) if the other coordinators have it, and otherwise refuses. Comparing the coordinators' copies at each submission was rejected: a silent follower would delay every one, and a sole coordinator has none.

**Without a checksum.** If the client cannot read the path, or calls the API without a checksum, the leader's copy at first still counted. Only for such a submission, the leader now asks the other coordinators, and refuses if one has another version. Following the majority was rejected, because the outdated copies can be the majority. Silent followers delay such a submission by up to 4 s.

**Limit.** Workers are not asked, so the submission is accepted if every coordinator that answers has the same outdated copy.

**Test.** `test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader`, which failed before the fix, and `test_submission_without_a_checksum_is_refused_if_the_copies_differ`, whose last case is expected to fail.

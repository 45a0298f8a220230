# An outdated dataset copy on the leader defined the job

An independent test gave five machines their own copies, of which the leader's had missed an update. A job of four workers failed, and one that fitted on that machine succeeded on the old data.

**Cause.** A job got the checksum of the leader's copy.

**Fix.** Every command that submits a job sends the checksum of the dataset at that path on the client. A leader with another one [hands over](leader-dataset-copy.md) if the other coordinators have it, and otherwise refuses. Comparing the coordinators' copies at each submission was rejected: a silent follower would delay every one, and a sole coordinator has none.

**Without a checksum.** If the client cannot read the path, or calls the API without a checksum, the leader's copy at first still counted. Only for such a submission, the leader now asks the other coordinators, and refuses if one has another version. Following the majority was rejected, because the outdated copies can be the majority. Silent followers delay such a submission by up to 4 s.

**Workers.** If every coordinator had the outdated copy, workers with the newer one counted as damaged and were replaced, so the job succeeded on the old data. Such a worker now fails a job whose submission had no checksum, until its first checkpoint. After that the worker is replaced as before, because updating a dataset must not end a running job. Asking all workers at submission was rejected: it would wait for the slowest disk of the cluster.

**Limit.** A newer copy goes unnoticed if neither the client, an answering coordinator nor one of the job's workers has it.

**Test.** `test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader`, `test_submission_without_a_checksum_is_refused_if_the_copies_differ` and `test_worker_with_another_version_is_replaced_only_if_the_submission_has_a_checksum`. Each failed before its fix.

# A job succeeded on an outdated copy of its dataset

**Found by** a review of [the comparison of dataset copies](dataset-access.md). It needed a submission without a checksum, and a newer copy only on machines that ran neither a coordinator nor the job.

**Cause.** Only the coordinators and the job's members compared their copies.

**Fix.** After such a submission the leader asks every worker for the checksum of its copy, and fails the job if one differs. Asking at submission had been rejected, because the reply would wait for the slowest disk. So the job trains meanwhile, and only its success waits. Each request carries the submission's sequence number: the result of a periodic probe can be a minute old, and would fail a job that was submitted just after every copy had been updated.

An independent retest found two faults in the first version. It waited without a deadline for a worker that sent heartbeats but received no directive. And a late answer failed a job whose shared dataset had been updated after its start. The wait now ends after one failure timeout, and a different checksum counts only if a second round still finds the job's own.

**Limit.** A machine that is down during the comparison, or does not open its copy within that timeout, is no evidence. No running process then knows of its version. The comparison is not repeated when it returns, because copies may be updated while a job runs. Waiting for it would let one failed machine stop every job. `test_job_fails_if_only_a_stopped_worker_has_a_newer_version` is expected to fail.

A command that sends a checksum [was exempt at first](submitters-dataset-was-outdated.md).

**Cost.** Each worker opens the dataset once per such submission. A short job's success can wait one failure timeout for a silent worker or a blocked disk. The job's record has one more field.

**Tests.** `test_job_does_not_succeed_on_an_outdated_dataset_while_an_idle_worker_has_the_newer_one`, which was expected to fail, `DatasetComparisonTest`, and `ProberTest.EachVersionRequestOpensTheDatasetOnceAndIsAnsweredAlthoughItBlocks`.

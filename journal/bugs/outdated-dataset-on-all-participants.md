# A job can succeed on an outdated copy of its dataset

It is a known limit of [the comparison of dataset copies](dataset-access.md), and is still open. It needs a submission without a checksum, and a newer copy only on machines that run neither a coordinator nor the job.

**Cause.** Nothing then tells the cluster that another version exists.

**Why it is not fixed.** Asking all workers at submission would wait for the slowest disk, and still miss a machine that is down. Only the submitter knows which version is meant, and `dataset_checksum` says so.

**Test.** `test_job_does_not_succeed_on_an_outdated_dataset_while_an_idle_worker_has_the_newer_one` is expected to fail.

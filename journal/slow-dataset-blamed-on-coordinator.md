# A slow or blocked dataset made `submit` blame the coordinators

**Found by** the outside check of 0.2.0, in inputs.

**Symptom.** With a server of 400 kB/s, `submit` exited with status 5 after 63 s.

**Cause.** Each attempt read the dataset from its start, on the request's thread. A blocked dataset or archive directory held one such thread for each attempt.

**Fix.** The attempts of a submission or resumption share one task. After 2 s the leader answers 503 with the `condition` `in_progress`, which restarts the client's retry timeout. After 60 s without a block, the request is refused with the location's name, and so are further ones for it while it is blocked.

**Test.** `DatasetTasksTest`, and `test_submit_waits_for_a_slow_dataset_beyond_its_retry_timeout`, which fails on 0.2.0.

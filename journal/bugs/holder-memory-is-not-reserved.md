# A holder's memory is in no reservation (open)

**Found** while [the copy was divided into parts](metadata-copy-handled-whole.md). The smallest job reserves 34 MiB, and peaks at 28. Its workers, which were holders too, peaked at 33 MiB after 500 further jobs had been submitted and cancelled, at 35 after 2,000, and at 36 after 10,000. A job with 58 MiB peaked at 55 beside 5,000 jobs.

**Cause.** By the code, the network, control and metadata threads each keep the buffers of an update of 1 MiB in their heaps. A rewrite adds about 50 bytes per key.

| Option, not built | Reason |
|---|---|
| Subtract it from the holder's host and cgroups | A cgroup with exactly the memory that `plan` reports would refuse the job. Holders also change, and the store grows, after a job has started |
| Add it to every reservation | Few workers are holders, and 1,000 workers would reserve 8 GiB more |
| Add it to the job's largest partitions, one for each possible holder | It changes every figure of `plan` and every admission at a memory limit, and an idle holder still has no reservation |
| Smaller updates | Tried earlier: copies then grew by only 0.5 MiB/s |

**Test.** `test_holder_of_the_metadata_of_many_jobs_stays_within_its_reservation` is expected to fail.

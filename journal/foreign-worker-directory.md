# A cluster ran the jobs of another

The outside check of 0.2.0 (storage) moved a machine to another cluster with its worker directory. That cluster ran the first one's cancelled job, which overwrote its archive.

**Cause.** Only the list of machines named the cluster, so foreign manifests looked like a rollback. That was also how an adopted job came to skip `dataset_roots`; a cluster's own jobs were checked at their submission.

**Fix.** The directory records its cluster's ID, which for a directory of 0.2.0 comes from that list. At its start a worker moves another cluster's jobs aside, and moves them back if it returns. Refusing to start was rejected, because a batch system may reuse the directory. The files that were moved take space until someone deletes them.

**Test.** `test_worker_directory_of_another_cluster_is_set_aside` finds the foreign job with 0.2.0.

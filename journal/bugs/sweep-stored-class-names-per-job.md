# A sweep blocked the leader, because each job stored its dataset's class names

**Found** by an independent test of large requests. With thousands of named classes, a sweep of 1,000 jobs kept the leader from answering and saving for up to a minute.

**Cause.** Each job's record held the dataset's description of up to 168 KiB. The sweep formatted it 1,000 times, and committed it three jobs at a time.

**Fix.** The description has a key of its own, named by its checksum. It is written before its first job and deleted after its last. A leader deletes one that a failure between those transactions has left unused. Records of earlier releases keep their own copy. Sharing all segments between jobs was rejected: the records in memory would still have had a copy each.

**Cost.** A deletion scans the jobs for another user of the description. Settings, including a captured program, are still stored per job.

**Test.** `test_jobs_of_a_sweep_share_the_class_names_of_their_dataset` and `DatasetDescriptionIsStoredOnceForAsLongAsAJobUsesIt`.

# A repeated request failed although it had taken effect

**Found** by a review of the source, and by an independent test under random kills of etcd. A repeated `DELETE` of a user or machine got 404, and 32 of 120 concurrent resumptions got 409.

**Cause.** The mark that a request is applied was a write of its own, after all changes of the batch. A repeated key or the limit of 100 writes began a new transaction before it.

**Fix.** Requests, users and known versions are only marked as changed, like jobs, so a batch writes each key once. A request names the key of its change, and its mark joins that key's transaction. The removal of a machine names its last write, so a repetition completes it.

That still split a batch with dozens of requests for one job, whose marks exceeded the 100 writes. The leader now commits after every 24 requests of a batch, which fit beside the largest transaction of a job. Storing a batch's marks in one record was rejected, because they are evicted one by one.

**Cost.** A burst of small requests takes up to twice as many transactions.

**Test.** `RequestPersistenceTest` starts a leader after each transaction of 120 requests, and `FullBatchFitsInTheTransactionOfOneJob` checks the limit. Also `test_repeated_deletion_succeeds_after_a_failure_that_follows_its_change`.

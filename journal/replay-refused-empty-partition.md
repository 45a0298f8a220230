# A job with an empty partition could not be replayed

**Found by** the outside check of 0.2.0, in scale.

**Symptom.** `--replay` said that a map "does not divide the dataset's 3000 shards".

**Cause.** The submission required a shard in each partition, which the partitioner does not ensure. A hub leaves some empty. By the code, so does growth from 999 to 1,000 workers, because an imbalance of 1% is accepted; that costs at most this 1% and is unchanged. On a grid of 40,000 nodes, growth back to 64, 128, 200, 400 and 1,000 partitions left none empty.

**Fix.** Empty partitions are accepted.

**Test.** `test_job_with_an_empty_partition_is_replayed`, which fails on 0.2.0.

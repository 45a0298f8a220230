# A job on a large graph could not be replayed after six outages

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** 13 maps of 32,000 shards exceeded the request's limit of 1 MiB.

**Cause.** The request and the job's record held each map whole.

**Fix.** Both hold a map as its difference from the previous one, with a renumbering of the partitions, since a shrink shifts their indices. The store rewrites the segments only when one starts. The limit remains, and now applies to the moved shards: about 200,000 in all, at 5 bytes each. Removing it needs the maps in a piece that the leader reads at each segment, which was not tried.

**Test.** `PartitionMapJsonTest.EachShrinkOfALargeMapTakesATenthOfItsBytes`. `test_replay_with_many_moved_shards_is_accepted` shows the limit, and is expected to fail.

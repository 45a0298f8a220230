# A worker whose rows or pair sources many others read exceeded its reservation

Found by independent tests of scale and of the clients. On a directed graph with a core, a worker peaked at 140 MiB of 113; with all pairs' sources in one region, at 200 MiB of 139.

**Cause.** Admission assumed that a partition sends as many rows as it receives.

**Fix.** The halo sample and the sample of pairs also count rows at their owners. A sampled hub would be extrapolated to many, and the largest partition sets every worker's reservation, so `SampledSum` counts a partition's largest term only once.

**Cost.** Such jobs reserve more, as `plan` already said for edges: 189 MiB for the first, and 382 MiB for the second, whose sources are deduplicated only within a shard.

**Tests.** `test_owner_of_rows_that_all_partitions_read_stays_within_the_reservation`, `test_owner_of_the_sources_of_all_pairs_stays_within_the_reservation`, `PartitionMapTest.EstimatesOfASmallGraphAreExact`.

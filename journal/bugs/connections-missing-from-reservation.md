# A worker's connections to its neighbors were not reserved

**Found** by an independent test of scale: with hundreds of workers and TLS, a hub's owner exceeded its reservation by about 55 KiB per worker of the job.

**Cause.** The estimate gave every partition the mean number of neighbors. That was the known half. After its fix, the leader's figure for 1,000 workers was still below `plan`'s, 109 against 118 MiB: the leader never counted neighbors, so its mean was 0.

**Fix.** The leader counts each partition's neighbors in the shard graph and the halo sample. The mean chooses the route, as in a job, and a direct route has one connection for each of the partition's own neighbors. In a large graph both sources are sampled, so neighbors with few edges can be missed.

**Cost.** The main job on 1,000 workers reserves 117 MiB for each instead of 109.

**Tests.** `ResourceEstimateTest.OwnerOfAHubHasMemoryForAConnectionToEveryNeighbor` and `PartitionMapTest.EstimatesOfASmallGraphAreExact`.

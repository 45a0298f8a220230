# `plan` failed on a graph with hubs

**Found by** the outside check of 0.2.0 (training).

**Symptom.** It ended with "halo request names node=9185, which partition=1 does not own".

**Cause.** The copies of the sample partition renumbered each node's sources without sorting them, and splitting a hub relies on their order.

**Fix.** `make_partition_copy` sorts them.

**Test.** `SamplePartitionTest.TheSourcesOfEachNodeOfACopyAscend`.

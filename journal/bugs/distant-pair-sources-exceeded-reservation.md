# The owner of pairs with distant sources used twice its reservation

**Found by** an independent test of the core. Most pairs were edges, and the others joined every node to 200 depots in one region. That region's worker peaked at 355 MiB of 181.

**Cause.** Each partition got the whole dataset's share of cut pairs, 11%, although this one had over 60%.

**Fix.** The sampled shards also count towards their own partition, as they did towards the owners of their sources. The larger of the two estimates applies, since a partition may have few samples. That job now reserves 449 MiB.

**Limit.** The sample has 32 to 512 shards, chosen by their pairs. It can miss a partition that holds less than one such part of all pairs.

**Test.** `test_owner_of_the_only_pairs_with_distant_sources_stays_within_the_reservation`.

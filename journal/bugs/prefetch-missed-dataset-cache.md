# A worker downloaded its next partition twice

**Found** by an independent test of [the fix for spares' memory](spare-prefetch-exceeded-machine-limit.md), which had extended this fault from the members of a move to spares. With a server at 4 MB/s, a drain paused the job for 4.8 s instead of 0.3 s.

**Cause.** The cache's key is a range of adjacent shards. To bound its memory, the read ahead took the shards in 16 batches, whose ranges differed from those of the load. The tests of that fix counted openings of the dataset, not bytes.

**Fix.** `Dataset::prefetch_shards` reads the load's own ranges and decodes nothing, so it needs no batches. The same drain now pauses for 0.2 s.

**Test.** `test_the_spare_of_a_move_downloads_its_partition_once`.

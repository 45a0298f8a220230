# A mean over millions of nodes lost its digits

Found by an independent test of captured models. A module standardized latitudes of 48.85 ± 0.03 by their mean, with 2 million nodes per thread. The job reported 99.4%, and PyTorch got 83.4% from its weights.

**Cause.** Each chunk had one fp32 accumulator, so 31,250 nearly equal tile sums were all rounded in one direction. Weight gradients were summed in the same way.

**Fix.** `ChunkSums` moves the fp32 sums to an fp64 total: after each tile for a sum of rows, and after 64 tiles for outer products, where a flush costs about as much as a tile's product. The estimate of these accumulators' memory is three times as large. Captured models, `gatv2`, `transformer` and `--pre-norm` get other last bits than in 0.4.0.

**Test.** `ExecutorTest.SumsOverMillionsOfRowsKeepTheirDigits`.

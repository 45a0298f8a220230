# Stale rows delayed the start of training on graphs with a high cut

**Found by** an independent test of the clients, and by rerunning the [quorum's misses](quorum-prediction-errors.md) in lockstep.

**Symptom.** With 75% cut edges, 5-layer models with dropout 0.3 ended 2 to 8 points behind on average. Short 3-layer jobs on payments and class-regions were 2 to 6 points behind around step 50.

**Cause.** Most of the gradient is then several steps old and belongs to other dropout masks, so the model leaves its first plateau late. Neither the loss nor the curvature shows that, and fresh rows close the gap.

**Fix.** A job with over 25% cut edges is fresh for 1.28 / Adam's rate steps, and for at least 128. That replaces a rule on halo rows that only the whitened optimizer had.

| Job | Before | 128 fresh steps | Always fresh |
|---|---|---|---|
| Random tree, 5-layer GCN, dropout 0.3: mean final gap of 5 seeds | -6.3 | -0.8 | +0.3; -0.8 with 8 bits |
| The same with GraphSAGE | -2.8 | +0.1 | -0.3 |
| payments, dropout 0.1: worst step, mean of 2 seeds | -4.0 | -0.8 | -0.3 |
| class-regions, likewise | -2.2 | -0.4 | -0.1 |

Single runs of that GCN still end up to 5 points behind, also with fresh rows throughout. Over 12 seeds its mean gap is -0.7, and +0.3 in fp32 with 32-bit rows; neither of those settings suffices alone. Those two [became the defaults](default-rounding.md).

**Tried.** Computing point 0 locally in bf16 gave -1.3 and -1.8 in the last two rows, and a tighter limit on the curvature -4.0 and -1.4.

**Cost.** Those steps exchange every row. The simulation's graph has a high cut, so its jobs with the guard are now mostly fresh.

**Still open.** With a low cut, a job that ends during its first steep rise can be behind: road-sensor by up to 9 points at step 10, and critical-bridges with dropout 0.1 by 2.3 at step 50. The same warm-up for every job would make a third of the main job fresh, and was not built.

**Tests.** `FirstStepsTest` and `AccuracyLevelTest.AHighCutOrAFastOptimizerStartsFresh`. `GuardSnapshotTest.ExtendingAJobGivesTheWeightsOfALongerOne` now sets its former warm-up of 8 steps itself.

**Replaced** by [a synchronous start for every job](synchronous-start.md), which also closes the misses with a low cut.

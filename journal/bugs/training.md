# Training and accuracy

Bug notes on arithmetic, metrics and the accuracy of stale training. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## The weight average lagged while rare classes were learned

**Found by** an independent test of training.

**Symptom.** Five of ten classes have 5 training labels each, and the validation nodes are balanced. Default jobs with hidden 16 or 32 ended 1.3 to 6.7 points behind, with the accuracy that the synchronous run had six steps earlier.

**Cause.** The average's lag may cost 0.1% of the loss scale, which has a floor. A loss of 0.01 that fell by 1% per step therefore counted as constant.

**Fix.** That limit is relative to the loss itself. No training pass reads the average, so the optimizer's weights keep their bits.

| Worst evaluation of each job, at every fifth step | Before | Now |
|---|---|---|
| The five jobs of the find | -1.5 to -6.9 | -0.04 to -0.6 |
| Eight jobs on two new graphs, with new seeds | -0.5 to -7.5 | -0.06 to -0.7 |

**Cost.** The 57 jobs with stale steps among the real graphs and the matrix's cells changed by -0.11 to +0.19 points at their end, and by -0.19 to +0.20 at their worst evaluation.

**Limit.** Label noise keeps the loss high and hides the rare classes' progress. Such a job still lags. An independent test of the fix flipped 10% of four classes' labels: a job of 185 steps ended 1.37 points behind, against 3.19 before, while its synchronous run moved by 0.04 on 1 to 8 workers. All three seeds missed at some step, and were within 0.25 at step 300. [Comparing the average with the last weights](../result-model.md) later removed that miss.

**Tests.** `test_averaged_model_that_is_learning_rare_classes_is_within_the_limit` and `AccuracyPolicyTest.TheAverageFollowsAFallingLossBelowTheFloorOfTheLossScale`.

## The constant prediction's F1 ignored missing labels

**Found by** an independent test of the clients.

**Symptom.** It was 0 instead of 0.80, so a useless model got no warning.

**Cause.** Every output was assumed to have the mean number of labeled nodes.

**Fix.** The sums have each output's own count.

**Test.** `test_the_constant_prediction_skips_missing_labels`, which failed before the fix.

## Edges far from any label turned the high-cut warm-up off

**Found by** an independent test of [that warm-up](#stale-rows-delayed-the-start-of-training-on-graphs-with-a-high-cut).

**Symptom.** An unlabeled component with many uncut edges lowered a graph's cut from 75 to 21%. The deep GCN was then 6.9 points behind again, on average.

**Cause.** The measurement counted every edge alike.

**Fix.** The cut is also measured at each training node, as a share of its absolute in-edge weights. The larger of that mean and the whole graph's share decides. The job is now 0.3 behind on average. A high cut that lies only two or more hops from the labels can still be diluted.

The measurement now serves [the limit on dropout noise](../stale-dropout-noise.md).

**Test.** `FirstStepsTest.AHighCutAtTheTrainingNodesAloneKeepsAJobWithDropoutFresh`.

## The guard damped outliers of dropout noise

**Found by** an independent test of training.

**Symptom.** A regression on log-normal counts with dropout 0.5 and rate 0.0005 ended 1.9 points behind on average, with 37 to 105 damped steps.

**Cause.** The masks of a few large nodes raise single steps' losses far beyond a margin for Gaussian noise. Each outlier lowered the rate for 18 steps.

**Fix.** With dropout, a rise must last for two steps. The same jobs are 0.4 behind, with 0 to 16 damped steps.

**Cost.** A real spike is damped one step later. On amazon-computers with dropout 0.2, the mean and worst gap of four seeds went from +3.2 and -0.2 to +2.9 and -1.2.

**Test.** `DampingTest.IgnoresTheOutlierOfASingleDropoutMask`. The spike of `IgnoresNoiseButNotASpike` now lasts two steps.

## With dropout, the weight average lagged

**Found by** an independent test of accuracy.

**Symptom.** The graph has 20,000 nodes and a low cut, and its labels are a parity of features, so the model leaves its plateau after the synchronous start. With hidden 32 and dropout 0.5, three of eight jobs that ended in their steepest rise were 1.3 to 1.4 points behind, and single evaluations 4. They had no alarm and no damped step.

**Cause.** The average may [lag in proportion to the loss's fluctuation](../accuracy-policy.md#averaging), which it is meant to remove. With dropout, that fluctuation is mostly the noise of the masks, which says nothing about the weights.

**Fix.** With dropout, the fluctuation counts only while the smoothed loss is above its baseline, as in a spike. No training pass reads the average, so the optimizer's weights keep their bits, and so do jobs without dropout.

*Lag* is the most that any fifth step is behind the same job without averaging, in points.

| Variant | Lag on the eight seeds of the find |
|---|---|
| Before | 0.6 to 4.3 |
| A third of the fluctuation | 0.2 to 2.1 |
| No fluctuation, which gives up the average in spikes | 0.1 to 1.3 |
| Only in damped steps, which misses smaller spikes | 0.1 to 1.3 |
| **Only above the baseline** | 0.1 to 1.3 |

The eight jobs now end at -0.9 to +1.2. On eight new seeds and a new graph, the largest lag of seven fell from 2.3 to 0.9, and that of the eighth only from 3.1 to 3.0.

**Cost.** Twelve jobs with dropout 0.1 or 0.3 on nine other graphs, with new seeds, changed by -0.22 to +0.10 points at their end (mean -0.03), and by -0.08 to +0.17 at their worst evaluation (mean +0.05). One of them, on cora, has an evaluation 1.6 behind with either rule.

**Left to [another fix](../late-plateau.md).** On that new graph, one of the eight jobs ends its steepest rise 3.3 points behind, and seven have some evaluation 1.1 to 3.8 behind. Removing the average altogether leaves 2.8 and up to 3.7: any deviation shifts the step at which such a model leaves a plateau. The synchronous runs on 1, 3 and 4 workers differ from those on 2 by up to 4.3 to 21 points, depending on the seed. At that job's last step they differ by -1.9, -1.7 and +2.6.

**Tests.** `AccuracyPolicyTest.DropoutNoiseLengthensTheAverageOnlyWhileTheLossIsAboveItsBaseline`.

## Weighted means depended on the magnitude of the weights

**Found by** the outside check of 0.2.0 (training).

**Symptom.** One node whose in-edge weights summed to less than 2.9e-39, as a Gaussian kernel gives at 9.7 sigma, failed every GraphSAGE job with a non-finite loss. `predict` returned NaN scores for about 60 nodes around it.

**Cause.** The inverse of the weighted degree overflowed in fp32. The same mistake was in three more places: the degree of huge weights overflowed, GCN's product of two inverse square roots overflowed, and `halograph.torch_models` multiplied features by subnormal weights before it divided.

**Fix.** Degrees are fp64. GraphSAGE divides each edge's weight by its row's degree once, when the graph is loaded, as GCN already did, so no kernel sees the original magnitude. Its stored gradients are then no longer scaled by the inverse weighted degree either. The Python model divides by each node's largest weight first.

**Cost.** The last bits of weighted GraphSAGE jobs and of GCN jobs change.

**Tests.** `EdgeWeightMagnitudeTest` and `test_models.py`.

## GAT dropped duplicate edges together

**Found by** an independent test, as a lead from the code.

**Symptom.** With attention dropout, all edges between one source and one destination were kept or dropped together. PyTorch Geometric drops each by itself, so a multigraph got more noise than its `--dropout` says. Inference was right.

**Cause.** An edge's mask was a hash of its two nodes alone.

**Fix.** The hash includes the edge's index among its duplicates. Those are adjacent, and in the same order, in every partitioning and in the transpose, so the kernel counts them. Graphs without duplicates keep their masks.

**Test.** `AttentionMaskTest`, and the GAT cases of `NetworkTest`, whose reference now counts duplicates. Its partitions list a node's sources in ascending order, as datasets do.

## Stale rows delayed the start of training on graphs with a high cut

**Found by** an independent test of the clients, and by rerunning the [quorum's misses](quorum-and-int8.md#a-quorum-lagged-and-its-return-spiked-the-loss) in lockstep.

**Symptom.** With 75% cut edges, 5-layer models with dropout 0.3 ended 2 to 8 points behind on average. Short 3-layer jobs on payments and class-regions were 2 to 6 points behind around step 50.

**Cause.** Most of the gradient is then several steps old and belongs to other dropout masks, so the model leaves its first plateau late. Neither the loss nor the curvature shows that, and fresh rows close the gap.

**Fix.** A job with over 25% cut edges is fresh for 1.28 / Adam's rate steps, and for at least 128. That replaces a rule on halo rows that only the whitened optimizer had.

| Job | Before | 128 fresh steps | Always fresh |
|---|---|---|---|
| Random tree, 5-layer GCN, dropout 0.3: mean final gap of 5 seeds | -6.3 | -0.8 | +0.3; -0.8 with 8 bits |
| The same with GraphSAGE | -2.8 | +0.1 | -0.3 |
| payments, dropout 0.1: worst step, mean of 2 seeds | -4.0 | -0.8 | -0.3 |
| class-regions, likewise | -2.2 | -0.4 | -0.1 |

Single runs of that GCN still end up to 5 points behind, also with fresh rows throughout. Over 12 seeds its mean gap is -0.7, and +0.3 in fp32 with 32-bit rows; neither of those settings suffices alone. Those two [became the defaults](../default-rounding.md).

**Tried.** Computing point 0 locally in bf16 gave -1.3 and -1.8 in the last two rows, and a tighter limit on the curvature -4.0 and -1.4.

**Cost.** Those steps exchange every row. The simulation's graph has a high cut, so its jobs with the guard are now mostly fresh.

**Still open.** With a low cut, a job that ends during its first steep rise can be behind: road-sensor by up to 9 points at step 10, and critical-bridges with dropout 0.1 by 2.3 at step 50. The same warm-up for every job would make a third of the main job fresh, and was not built.

**Tests.** `FirstStepsTest` and `AccuracyLevelTest.AHighCutOrAFastOptimizerStartsFresh`. `GuardSnapshotTest.ExtendingAJobGivesTheWeightsOfALongerOne` now sets its former warm-up of 8 steps itself.

**Replaced** by [a synchronous start for every job](../synchronous-start.md), which also closes the misses with a low cut.

## `plan` failed on a graph with hubs

**Found by** the outside check of 0.2.0 (training).

**Symptom.** It ended with "halo request names node=9185, which partition=1 does not own".

**Cause.** The copies of the sample partition renumbered each node's sources without sorting them, and splitting a hub relies on their order.

**Fix.** `make_partition_copy` sorts them.

**Test.** `SamplePartitionTest.TheSourcesOfEachNodeOfACopyAscend`.

## The initial ramp changed jobs that did not overshoot

**Found by** the [accuracy matrix](../accuracy-matrix.md), and listed by the outside check of 0.2.0.

**Symptom.** Single default runs on cora and chameleon-regression ended several points from their synchronous run, which moves by at most 0.7 between 1 and 4 workers.

**Cause.** The guard ramped the first updates if the rate times the feature count exceeded 1. These features are sparse, so nothing overshot, and the ramp only led to another model.

**Fix.** The ramp depends on the mean L1 norm of a node's features.

| Worst gap of 8 seeds, 4 partitions | cora | chameleon-regression |
|---|---|---|
| With the ramp | -2.8 | -4.4 |
| Without | -1.0 | -1.4 |

**Tried and failed: no ramp at all.** It is also why river-network and keyword-links miss at hidden 128 and rate 0.03. Without it, their mean gaps go from -0.4 and -1.2 to +0.8 and -0.4. But then GIN without normalization at rate 0.05 ends below 73% instead of at 95% in 4 of 20 seeds, and with 16-bit rows one of its runs is 25 points behind two synchronous runs that agree. With the final damping, a default job on gas-detectors also ends 13 points behind without the ramp. The first losses of river-network and of that job overshoot alike, so they give no rule to tell them apart. **Those two cells still miss,** by 1.5 on average. So does one of 6 seeds of amazon-computers at rate 0.03, by 40 points with the ramp and 18 without.

**Test.** `FirstStepsTest.OnlyFeaturesWithALargeNormRampTheLearningRate`.

**Replaced.** The [synchronous start](../synchronous-start.md) removed the ramp and this test.

## ROC-AUC was wrong where scores were close together

**Found by** the outside check of 0.2.0 (training and sizes), as two leads.

**Symptom.** The metric was off by up to 0.02 for barely trained models, and by over 0.001 with many rare labels. The new test, with very small features, got 0.69 for 0.94.

**Cause.** It came from 256 to 4,096 fixed bins, and all pairs within a bin counted as ties. No fixed bins suit every model.

**Fix.** `RankedScores` divides intervals of the scores' bits, in up to 16 all-reduces per 32 outputs, until the remaining ties can change the result by at most 0.0005. The final evaluation does that, and so does every evaluation of a job that selects by ROC-AUC. Other evaluations keep the estimate, because they decide nothing by it.

**A regression.** The first version grew lists per chunk and then joined them. An independent test of training found that with 4 threads a job took up to 1.8 times its planned memory. All threads now write to one array. The estimate also counts 8 chunks of metric sums per thread instead of 4.

**Cost.** 5 bytes per label during those evaluations, which take several times as long with hundreds of outputs. Under a quorum, an evaluation with `--metric roc_auc` waits for every worker.

**Test.** `tests/e2e/training/test_metrics.py` and `RocAucTest`.

## A job that stayed synchronous could return a collapsed model

**Found by** the validation of [that rule](../damping-costs-generalization.md) on new seeds.

**Symptom.** Three default jobs on amazon-computers ended at 78.6, 43.4 and 88.4%, exactly like their synchronous runs. With damping they had 89.4, 90.2 and 89.2.

**Cause.** Nothing damps such a job, and its last step was inside a loss spike.

**Fix.** If the last model's training loss is over 1.25 times that of the best validated one, the job returns the latter. Its training is unchanged, so its validation metric is at least the synchronous run's, whatever that ratio. The three jobs end at 89.8, 90.5 and 88.4, and three further seeds at 90.7, 90.1 and 90.7 instead of 87.8, 79.4 and 90.7.

**Cost.** That model was selected on the validation nodes, among the scheduled evaluations. A job that stops early returns its last model, which is that of its synchronous run, so its gap is zero.

**Tests.** `test_synchronous_job_that_ends_in_a_loss_spike_returns_its_best_model` and `test_synchronous_job_that_stops_early_returns_the_model_of_synchronous_training`.

## The default settings gave useless models

**Found by** the outside check of 0.2.0, in training.

**Symptom.** A sensor graph with Gaussian edge weights ended at 29% where synchronous training has 95%. With 16 or more workers, 12 of 15 jobs at rate 0.002 ended over a point behind.

**Cause.** `--precision auto` chose int8 for GraphSAGE from 100,000 nodes, and `--quorum auto` was 0.7 from 16 workers. Both approximations had been checked only on benign data.

**Fix.** `auto` is lockstep, and was bf16 until [that proved too coarse as well](../default-rounding.md). The rules that made exceptions to the automatic quorum are deleted. A started job keeps its precision, and one with an automatic quorum continues in lockstep. docs/benchmarks.md has the cost.

**Test.** `tests/e2e/training/test_defaults.py`, which fails on 0.2.0, and `QuorumShareTest`, whose earlier version asserted the opposite.

## Whitened jobs ended behind their synchronous runs

**Found by** the [comparison of optimizers](../whitened-optimizer.md#remaining-misses), and listed by the outside check of 0.2.0.

**Symptom.** 8 of 285 runs were over a point behind. On road-sensor with 65,536 nodes, so was every default run.

**Cause.** There were two. This optimizer learns its features in a few staleness windows and then lowers its rate, so it never makes up for stale first steps. With dropout 0.5, 4-bit rows also lose a point when they are fresh.

**Fix.** Every whitened job with the guard is fresh for 128 steps. With dropout above 0.3, `--wire-bits` defaults to 8, for Adam too, where it [gains half a point](../guard.md#strong-dropout).

| Three seeds, hidden 32 | Synchronous, 1 worker | Before | After |
|---|---|---|---|
| road-sensor | 95.6, 95.9, 95.8 | 94.0, 93.8, 94.0 | 95.2, 95.4, 95.9 |
| That with S = 15 | the same | 93.3, 92.9, 93.5 | 95.6, 95.4, 96.1 |
| critical-bridges, 2 layers | 62.1, 61.4, 60.6 | 60.7, 59.5, 60.7 | 62.5, 61.6, 60.8 |
| A graph like far-signal, dropout 0.5 | 62.6, 62.0, 61.5 | 61.2, 61.2, 61.6 | 61.7, 61.7, 61.6 |

The fresh steps alone gained nothing in the last row. GAT on supply-tiers was at most 1.2 behind, and its synchronous run moves by 1.7 between 1 and 8 workers. The original far-signal and road-small graphs were not available, and the cora cell was not repeated.

**Cost.** A whitened job that stops at a target metric within 128 steps, like the main job's, no longer gains from stale rows. Its time was not measured again.

**Tests.** `FirstStepsTest.WithFewCutEdgesOnlyTheWhitenedOptimizerStartsFresh` and `WireBitsTest`.

**Replaced** by [a synchronous start for every job](../synchronous-start.md), with its tests.

## A loss of 0 was reported as unknown

**Found by** an independent test of the core.

**Symptom.** The progress had a null `loss` and the wrong `exchange_mode`.

**Cause.** 0 stood for an absent value.

**Fix.** A summary that a step has written has a loss, whatever its value.

**Test.** `RunningJobTest.ALossOfZeroIsReported`, which failed before the fix.

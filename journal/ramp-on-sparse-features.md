# The initial ramp changed jobs that did not overshoot

**Found by** the [accuracy matrix](accuracy-matrix.md), and listed by the outside check of 0.2.0.

**Symptom.** Single default runs on cora and chameleon-regression ended several points from their synchronous run, which moves by at most 0.7 between 1 and 4 workers.

**Cause.** The guard ramped the first updates if the rate times the feature count exceeded 1. These features are sparse, so nothing overshot, and the ramp only led to another model.

**Fix.** The ramp depends on the mean L1 norm of a node's features.

| Worst gap of 8 seeds, 4 partitions | cora | chameleon-regression |
|---|---|---|
| With the ramp | -2.8 | -4.4 |
| Without | -1.0 | -1.4 |

**Tried and failed: no ramp at all.** It is also why river-network and keyword-links miss at hidden 128 and rate 0.03. Without it, their mean gaps go from -0.4 and -1.2 to +0.8 and -0.4. But then GIN without normalization at rate 0.05 ends below 73% instead of at 95% in 4 of 20 seeds, and with 16-bit rows one of its runs is 25 points behind two synchronous runs that agree. With the final damping, a default job on gas-detectors also ends 13 points behind without the ramp. The first losses of river-network and of that job overshoot alike, so they give no rule to tell them apart. **Those two cells still miss,** by 1.5 on average. So does one of 6 seeds of amazon-computers at rate 0.03, by 40 points with the ramp and 18 without.

**Test.** `FirstStepsTest.OnlyFeaturesWithALargeNormRampTheLearningRate`.

**Replaced.** The [synchronous start](synchronous-start.md) removed the ramp and this test.

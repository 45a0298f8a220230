# A narrow GIN and a narrow captured GAT missed despite the evidence

**Found by** the accuracy cells of captured models, and an independent test of [the evidence rule](../stale-evidence.md).

**Symptom.** A captured GAT of width 16 on `relay-ring` was up to 1.2 points behind at some last step. A GIN of width 16 on 100,000 nodes ended 1.1 behind with one of four seeds.

**Cause.** That GIN's loss first rose at step 68, just after the early end of its start. The GAT's cause is not isolated. Its curvature raises an alarm about 20 steps after the start, and its accuracy dips then.

**Tried.**

- *No early end for GIN.* All 16 narrow jobs on three graphs then stayed synchronous, because each had a rise by step 77. So did 60 more on other seeds. Stale rows thus gain GIN almost nothing, and nothing shows that they are safe for it.
- *Owners apply their current activation mask to cached gradients,* as built-in layers do. A prototype moved the derivative of a ReLU behind the return of the gradients. In the six of eight seeds that became stale, the mean worst gap went from -0.76 to -0.58, and the worst from -1.53 to -0.82; one seed got worse. The built-in GAT, which has that mask, missed too, in 1 of 35 jobs with stale rows (-1.16), and GATv2 in 1 of 10 (-1.56). So the mask is not enough, and the rewrite does not apply to ELU, which consists of several operators and had the original miss. It was not kept.

**Fix.** Only layers that average their neighbors with fixed weights, GraphSAGE and GCN, end an automatic start (`Architecture::tolerates_stale_rows`). A captured model can be anything, so no measurement can cover it. This replaces the rules on running statistics and on the early end. A job that an earlier release let become stale continues as it was.

**Cost.** The other models exchange every row in every step. The GIN jobs above had no stale step to lose, and the GAT jobs 21 to 37% of their steps.

**Tests.** `test_narrow_captured_gat_is_within_the_limit`, `test_gin_whose_start_shows_no_instability_is_within_the_limit` and `SynchronousStartTest.OnlyLayersThatAverageWithFixedWeightsEndAnAutomaticOne`. The first two require the bits of synchronous training, so they do not depend on a seed's luck.

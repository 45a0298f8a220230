# Edges far from any label turned the high-cut warm-up off

**Found by** an independent test of [that warm-up](high-cut-warm-up.md).

**Symptom.** An unlabeled component with many uncut edges lowered a graph's cut from 75 to 21%. The deep GCN was then 6.9 points behind again, on average.

**Cause.** The measurement counted every edge alike.

**Fix.** The cut is also measured at each training node, as a share of its absolute in-edge weights. The larger of that mean and the whole graph's share decides. The job is now 0.3 behind on average. A high cut that lies only two or more hops from the labels can still be diluted.

The measurement now serves [the limit on dropout noise](stale-dropout-noise.md).

**Test.** `FirstStepsTest.AHighCutAtTheTrainingNodesAloneKeepsAJobWithDropoutFresh`.

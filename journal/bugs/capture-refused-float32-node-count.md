# `export_model` refused a node count in float32

**Found by** an independent retest of earlier fixes.

**Symptom.** `x / np.float32(len(x))` was said to depend on the size of the graph.

**Cause.** The largest trace overstated the node count by a factor of 16,777,259. float32 rounded that product, which was then no longer recognized as a count.

**Fix.** At first, a number that equaled a rounded count stood for that count. No trace [overstates a count](branch-on-graph-size.md) any more.

**Cost.** None.

**Test.** `test_size_may_be_checked_and_passed_to_pytorch`.

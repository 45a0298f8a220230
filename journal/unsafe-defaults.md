# The default settings gave useless models

**Found by** the outside check of 0.2.0, in training.

**Symptom.** A sensor graph with Gaussian edge weights ended at 29% where synchronous training has 95%. With 16 or more workers, 12 of 15 jobs at rate 0.002 ended over a point behind.

**Cause.** `--precision auto` chose int8 for GraphSAGE from 100,000 nodes, and `--quorum auto` was 0.7 from 16 workers. Both approximations had been checked only on benign data.

**Fix.** `auto` is lockstep, and was bf16 until [that proved too coarse as well](default-rounding.md). The rules that made exceptions to the automatic quorum are deleted. A started job keeps its precision, and one with an automatic quorum continues in lockstep. docs/benchmarks.md has the cost.

**Test.** `tests/e2e/training/test_defaults.py`, which fails on 0.2.0, and `QuorumShareTest`, whose earlier version asserted the opposite.

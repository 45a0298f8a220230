# The guide gave another formula for `--class-weights balanced`

**Found** by independent tests of training and of the clients. With a sample weight of 10 on a rare class, `balanced` gave the loss of a dataset without sample weights.

**Cause.** The class sizes are sums of sample weights, so that every class has the same share of the weighted loss. The guide spoke of node counts.

**Fix.** The behavior is intended, and changing it would change stored jobs, so the guide now states it and the alternative.

**Test.** tests/e2e/captured_models/test_sample_weights.py already asserts the weighted sizes.

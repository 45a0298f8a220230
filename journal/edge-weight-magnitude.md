# Weighted means depended on the magnitude of the weights

**Found by** the outside check of 0.2.0 (training).

**Symptom.** One node whose in-edge weights summed to less than 2.9e-39, as a Gaussian kernel gives at 9.7 sigma, failed every GraphSAGE job with a non-finite loss. `predict` returned NaN scores for about 60 nodes around it.

**Cause.** The inverse of the weighted degree overflowed in fp32. The same mistake was in three more places: the degree of huge weights overflowed, GCN's product of two inverse square roots overflowed, and `halograph.torch_models` multiplied features by subnormal weights before it divided.

**Fix.** Degrees are fp64. GraphSAGE divides each edge's weight by its row's degree once, when the graph is loaded, as GCN already did, so no kernel sees the original magnitude. Its stored gradients are then no longer scaled by the inverse weighted degree either. The Python model divides by each node's largest weight first.

**Cost.** The last bits of weighted GraphSAGE jobs and of GCN jobs change.

**Tests.** `EdgeWeightMagnitudeTest` and `test_models.py`.

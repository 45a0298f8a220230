# The benchmark graph

## Problem

Under our own partitioner at 64 partitions the graph needs 30 to 40% boundary nodes and 8% cut edges. Ignoring the
cut edges must cost 10 points, and exact training must end between 80 and 98%.

## Roads heavier than corridors

The starting recipe had 8 road edges between adjacent districts and 25 per corridor, and assumed a geometric
partition. A real partitioner follows the corridors instead: ours cut 6.7% of that graph's edges, not 9%. With 32
road edges per side and fewer streets, geometry wins and nearly all corridors are cut:

| Nodes | Boundary | Cut |
|---|---|---|
| 1M | 36.5% | 9.8% |
| 5M | 34.6% | 9.4% |
| 20M | 34.3% | 9.3% |

The edges of a district are distinct pairs, so the edge count is not padded with duplicates. Every district has the
same number of edges, which lets threads write at known offsets.

## Signal strength

I assumed that the recipe's noise would give its 93%. That figure came from a 65,000-node graph. With 200,000 nodes, a
PyTorch GraphSAGE (hidden 32, dropout 0.1, 400 steps, one seed) gave:

| Signal norm | Exact | Cut edges ignored in hidden layers |
|---|---|---|
| 0.93 (the recipe) | 99.3% | 85.7% |
| 0.78 | 98.4% at step 350 | 77.4% |
| 0.68 | 96.8% at step 350 | 73.4% |
| **0.60** | **94.7%** | **69.1%** |

Halograph at 1M nodes gives 94.2% and 66.9%. Random labels would also have capped the accuracy, but a saturated model
would make "within one point" easy to meet. Training stays near 69%, the share of nodes that are not sensors, until
step 100 to 150, so short runs say nothing about accuracy.

# Edge features

Roads have a length, lanes and a speed limit, and a dataset could hold one weight per edge.

## Storage

The features follow the weights in each block of `edges.bin`, so they pass through the same external sort. A file of their own
would let GraphSAGE skip them, but its offsets are unknown until reverse edges have been merged. A model that ignores them reads
them, and frees them before it builds its layers. Both layer types keep a copy in each order in which they visit the edges, and
recompute their terms in the backward pass, so they store no activation per edge.

## GINE was the wrong first choice

It matches PyTorch Geometric: on the graph below, the first five losses agree within 5e-7. A step with hidden 64 takes 0.51 to
0.54 CPU seconds in bf16, against 0.25 to 0.27 for GIN and 0.11 to 0.16 for GraphSAGE. PyTorch Geometric takes 16 to 17 with hidden 32.

But it learns badly where node features are weak. The graph is road-sensor with 200,000 nodes, plus three edge features, one of
which is half a standard deviation lower between nodes of one class. Hidden 32, dropout 0.1, one seed, validation accuracy at step 275:

| Model | Accuracy |
|---|---|
| GraphSAGE; GIN | 93.6; 93.6 |
| GINE, Adam at 0.01 | 7.1, a constant; so were two seeds at step 400, stale and synchronous |
| at 0.003 | 61.9 |
| `--linear-residual` | 77.8 |
| `--input-projection --residual` | 65.1 |
| Initial edge bias -1, -2, -3 | 57.0, 54.0, 50.2 |
| Initial edge weights and bias 0; also with centered rows of `lins.0` | 38.8; 7.1 |
| Mean instead of sum; without normalization; with a linear residual | 24.2; 33.8; 53.1 |
| `--optimizer whitened`, step 60 (GIN: 71.7), with the first map's statistics from step 0 | 6.6 |
| The same with those statistics refreshed, since the edge weights change them | 44.7 |

The likely cause is that every message is positive, so the sum follows the degree and hides the signal. The mean should have
cured that, and did not, presumably because the node's own noisy row then dominates. GINE keeps PyTorch Geometric's formula and
initialization, and its default rate is 0.003.

It is the model, not the kernels. Whole runs of 275 steps on smaller graphs of this kind, without dropout and from the same initial
weights, have the same loss curve as PyTorch Geometric with Adam, up to their oscillations. Validation accuracy, one seed:

| Nodes | GINE, synchronous fp32 | GINE in PyTorch Geometric | GIN |
|---|---|---|---|
| 10,000 | 69.4 | 68.3 | 74.8 |
| 40,000 | 68.4 | 67.2 | 87.8 |

## GAT

`GATConv(edge_dim=D)` adds `att_edge . lin_edge(e)` to each score. That is one dot product of D values per head, so the forward
pass never forms the projected features. Its gradient needs a dot product per edge and head. The kernel adds per column instead, and the
columns of a head are summed once per tile.

With 4 heads and the settings above, it reaches 89.5 with the edge features and 87.0 without them.

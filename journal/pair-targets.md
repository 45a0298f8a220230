# Targets on node pairs

Flows, travel times and missing links belong to node pairs. The workaround, a line graph, triples the nodes of a road network and exceeds the node limit on a large one. Times are from a busy shared host with Zen 5 cores.

## The decoder

Test scores at the best validation step, for three seeds in PyTorch Geometric (PyG), with GraphSAGE of width 32:

| Input of the MLP, beside the pair's features | Chicago flows, RMSE | Dayton links, ROC-AUC | Cora links, ROC-AUC |
|---|---|---|---|
| `z_u, z_v` | 558, 557, 554 | 84.4, 84.4, 84.4 | 79.4, 85.5, 82.6 |
| `z_u * z_v` | 573, 564, 572 | 84.1, 83.5, 83.8 | 93.1, 92.9, 91.8 |
| **All three** | 570, 563, 556 | 84.2, 84.1, 84.7 | 92.5, 90.6, 91.5 |
| No MLP, a dot product | | 82.7, 82.2, 81.2 | 84.5, 86.7, 85.3 |

Concatenation needs no matrix product per pair, but loses 9 points on Cora. The product alone cannot tell two directions apart. So the default reads all three.

## No row per pair

A batch of 1,024 pairs per thread runs forward and backward at once, and leaves two gradient rows per pair. Each thread then adds those of the nodes that hash to it, in the pairs' order, so the sums are deterministic. A second pass by source would avoid the two barriers per batch, but compute the MLP twice and need a transposed index; it was not built.

Peak GB of one worker with 5 million nodes, 3 layers, and a target and 4 features on every edge, with `plan`'s estimate in parentheses:

| Edges | Width 16 | Width 64 |
|---|---|---|
| 10 million | 4.18 (4.42) | 9.76 (10.18) |
| 30 million | 6.01 (6.22) | 11.77 (11.98) |
| Bytes per further edge | 92 | 100 |

One stored row per edge would add 192 bytes between these widths. The last case on three workers took 3.98 GB each, against an estimate of 4.91.

With 1.5 million nodes, 15 million edges, width 64 and three threads, alternating steps took 6.3, 3.4 and 5.4 s in 4.1 GB, against PyG's 18.7, 19.8 and 19.1 s in 21.8 GB (`bench.models.pair_speed`). Matrix products are about 60% of the step. Applying `lin_src` and `lin_dst` per node would remove six of the nine products per pair, for four more matrices of nodes times width. A road network has about two training pairs per node, so that would save under a third of the decoder's products there, and it was not built.

## Endpoints in other partitions

- **A halo of their own.** In the layers' halo, each remote endpoint and candidate would also cost its features and a cached row per layer.
- **Always fresh.** An embedding is past the last dropout and linear map, and caching such rows lost 35 points in a simulation of node tasks. A stale step therefore has two synchronous rounds. Caching was not tried on pairs, and the cost of those rounds across machines was not measured.
- **Admission samples the cut.** Without reading pairs, the only bound is one remote endpoint per pair, which is many times too large when the pairs are edges. The leader reads the pairs of at most 512 shards instead.

The partition map balances nodes and edges, not pairs.

## Negative pairs

A negative replaces one endpoint of a training link, so the other is already on its partition. On Cora, with a dot decoder in PyG, that scored 91.3, and two uniform endpoints 89.6.

I expected a small sample of candidates to cost accuracy, because the model could learn its members. On the 114,127 nodes of Paris, one seed scored 97.5 with 256 candidates, 97.3 with 16,384 and 97.7 with all nodes, which shows no such effect. Features that identify nodes might, so the sample has 16,384: 4 MB per worker, step and direction at width 64.

New negatives make the loss noisy. The guard kept all four default link jobs on Dayton, Cora and Paris synchronous to their end, although Dayton's negatives are fixed.

Of 17 further default jobs on seven pair datasets with four workers, three used stale rows, for 45 to 169 steps. They were at most 0.11 points behind `--staleness 0` at any tenth step from 100, on both splits. All three were on generated graphs of 60,000 nodes or more.

## Results

Means of the test score at the best step, with width 32, Adam at 0.01 and two workers (`bench.models.pair_accuracy`):

| Graph | Model | Seeds | Halograph | PyG |
|---|---|---|---|---|
| Chicago, RMSE | GINE, 4 layers, residual, normalized, 200 steps | 3 | 515 | 514 |
| Dayton | GraphSAGE, likewise | 3 | 84.1 | 84.1 |
| Cora | GCN, 2 layers, `mlp`, 100 steps | 5 | 91.7 | 91.8 |
| Cora | The same with `dot` | 5 | 91.4 | 91.3 |

Chicago's numeric edge features were standardized logarithms. In one run each, GraphSAGE reached only 569 there, GAT 574 and a transformer 558: flows need the features of the adjacent edges in the messages. A job whose layers ignore them prints a note.

Three jobs on a random graph of 20,000 nodes scored 50.1 to 50.7 on the test links, and 89 to 93 on the training links.

Five default Chicago jobs on four workers, with 42 to 271 stale steps, ended with a validation RMSE 0.4 to 1.5% below that of `--staleness 0`.

The graphs are by the Chicago Area Transportation Study (Transportation Networks for Research), Huang, Hooi and Shu 2023 (Dayton), Sen et al. 2008 (Cora) and Liang et al. 2026 (Paris).

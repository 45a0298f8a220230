# Model options that PyTorch Geometric's classes lack

## Problem

Exported weights must give the same outputs in Python. PyTorch Geometric's model classes ignore `edge_weight` outside
GCN and have no residual option outside GAT, and its layer normalization defaults to statistics of the whole graph.
Each mismatch loads without an error, because the keys are equal.

## Decisions

- **Refusing** edge weights and residual connections outside those classes was the cheapest option, but road graphs
  are weighted, and deep models need residual connections. Instead `model.json` names a subclass in
  `halograph.torch_models` whenever the stock class would differ, so code that knows only the stock classes fails on the
  name. A model that `build_model` returns also refuses a call that disagrees with `uses_edge_weights`.
- **The residual connection is the identity**, except in GAT, which keeps PyTorch Geometric's `res.weight`. A linear one
  in GraphSAGE would only duplicate `lin_r`.
- **Weighted GraphSAGE divides by the sum of absolute weights**, not by the edge count. Weight 2 then equals a duplicate
  edge, as in GCN and GIN, the unit of the weights does not matter, and negative weights cannot cancel the divisor.
- **GAT refuses edge weights.** PyTorch Geometric's `edge_dim` would make them a learned score term, a different layer.
- **The linear head (`jk="last"`) is an option of every model** and GIN's default. Without it GIN's last MLP is as narrow
  as the output. Making it depend on the output count would have changed the keys from one dataset to the next.
- **Duplicate self-loops with different weights fail a GCN job.** PyTorch Geometric keeps whichever is written last.
- **Options are decorators** of any layer. Each stores one more row per destination, and a job without them runs no
  added code.

## ROC-AUC from sums

An exact ROC-AUC needs a global sort. Histograms of the log-odds add up over partitions like every other metric. The
bin is `x / (|x| + 4)`, which has no range to choose and is finest near 0. Two classes get 4,096 bins; many labels
share 32,768, with at least 256 each. Only pairs within a bin count as ties, and the tests require agreement with
scikit-learn within 0.001. A job with more than two exclusive classes skips the histograms unless `--metric roc_auc`
asks, so the main job's evaluation only gains three counts per class.

## Checking gradients from outside

Adam's first update is the gradient's sign, so comparing weights after it would miss a wrong scale between tensors. With
the gradient clipped to 1e-11, far below Adam's epsilon, the update is proportional to the gradient. One step of a real
job then exposes the whole gradient's direction for comparison with autograd, without any debugging interface.

## Cora's published GraphSAGE score

Eleven GraphSAGE settings (2 to 4 layers, hidden 64 to 256, dropout 0.5 to 0.9, weight decay 0.0005 to 0.06, with and
without row-normalized features) gave mean test accuracies of 79.1 to 81.3, against a published 83.3. That figure comes
from DGL's `examples/pytorch/graphsage/train_full.py`, which uses the `gcn` aggregator (no separate self weight) and
dropout on the input. Input dropout was not added: it would end the precomputation of the first aggregate.

The gap is no fault. These are the test accuracies at the best validated step, over seeds 0 to 9 and 200 steps, evaluated
every 5. The DGL rows are our own script with the example's recipe: hidden 16, dropout 0.5 also on the input, weight decay
0.0005 and row-normalized features.

| Trainer | Recipe | Mean and standard deviation | Best seed |
|---|---|---|---|
| Halograph, one worker | `cora-sage.toml` | 80.9 ± 0.6 | |
| PyTorch Geometric | The same | 81.0 ± 0.7 | 82.1 |
| DGL | Its example, with the mean aggregator | 80.9 ± 0.9 | 82.1 |
| DGL | Its example, with the `gcn` aggregator | 81.9 ± 0.5 | 82.5 |

So the aggregator explains one point. We could not reproduce the other 1.4 with DGL itself.

## Staleness

On the road-sensor graph (200,000 nodes, 8 workers, 2 seeds) GAT ends at 89.0 synchronously, at 87.3 with `--guard off`
and at 88.7 with the guard, which makes 338 of 400 steps fresh. The cause was not isolated. GIN with normalization ends at
95.6 with or without the guard, against 96.1, so its 226 fresh steps gained nothing.

## Release 0.1.0: default staleness against synchronous training

The final validation metric, and how many steps of the default run used fresh exchange. The default runs had no damping of loss spikes and no alarm for a collapsing loss.

| Graph and settings | Model | Seeds | `--staleness 0` | Default | Fresh steps |
|---|---|---|---|---|---|
| Road-sensor, 200,000 nodes, 8 workers, `--hidden 32 --dropout 0.1`; accuracy | sage | 2 | 95.2 ± 0.2 | 95.0 ± 0.1 | 1 of 400 |
| | gcn | 2 | 69.5 ± 0.0 | 69.5 ± 0.0 | 1 |
| | gat, 4 heads | 2 | 89.0 ± 0.0 | 88.7 ± 0.4 | 326 |
| | gin | 8 | 83.5 ± 2.3 | 83.2 ± 3.3 | 62 |
| | gin, `--layer-norm` | 2 | 96.1 ± 0.0 | 95.5 ± 0.6 | 18 |
| Minesweeper, 4 workers, `minesweeper-sage.toml`; ROC-AUC | sage | 3 | 93.1 ± 0.4 | 92.8 ± 0.2 | 92 of 500 |
| | gcn | 3 | 84.8 ± 0.1 | 85.2 ± 0.6 | 40 |
| | gat, 4 heads | 3 | 93.1 ± 0.4 | 92.8 ± 0.7 | 40 |
| | gin | 3 | 85.2 ± 0.7 | 85.2 ± 0.1 | 98 |
| Chameleon, 4 workers, `--layers 2 --dropout 0.5 --layer-norm --steps 200`; RMSE | gcn, `--linear-head on` | 3 | 1.33 ± 0.02 | 1.33 ± 0.02 | 52 of 200 |
| | gat, 4 heads | 3 | 1.43 ± 0.03 | 1.41 ± 0.03 | 200 |
| | gin | 3 | 1.39 ± 0.01 | 1.40 ± 0.02 | 183 |

Keep the guard on for GAT and GIN: without it GAT ends at 87.3 on the road-sensor graph, and at least two of GIN's eight seeds never
learn. GIN without normalization ends up to 5 points above or below the synchronous run of the same seed. For regression with GCN, pass
`--linear-head on`: a GCN output layer scales each prediction with the node's degree, and reaches only 2.30 on Chameleon.

## Release 0.1.0: the example settings

The method is that of [the present scores](../docs/guide/models.md#published-scores).

| `examples/` | Metric | Seeds | `--staleness 0` | Default | Published |
|---|---|---|---|---|---|
| `cora-gcn.toml` | accuracy | 10 | 81.5 ± 1.0 | 81.5 ± 0.9 | 81.0 |
| `cora-sage.toml` | accuracy | 10 | 81.0 ± 0.6 | 80.9 ± 0.8 | 83.3 (DGL's example) |
| `cora-gat.toml` | accuracy | 10 | 82.0 ± 1.0 | 81.8 ± 0.6 | |
| `amazon-computers-sage.toml` | accuracy | 3 | 93.1 ± 0.0 | 93.1 ± 0.2 | 93.25 (tunedGNN) |
| `minesweeper-sage.toml` | ROC-AUC | 3 | 94.6 ± 0.2 | 94.4 ± 0.1 | 93.51 (Platonov et al.) |
| `tolokers-sage.toml` | ROC-AUC | 3 | 83.2 ± 0.2 | 83.1 ± 0.3 | 82.43 (Platonov et al.) |

## Release 0.1.0: step times

CPU milliseconds per training step on one core, as the median and range of three alternated rounds, from
`PYTHONPATH=python/src python -m bench.models.speed GRAPH_DIRECTORY --clock cpu --dropout 0.1 --steps 20` on a heavily loaded Zen 5.
Models have 3 layers, hidden 64 and 4 heads for GAT. PyTorch Geometric runs in fp32 with jemalloc, reordered nodes, cached GCN
coefficients and the faster of an edge list and a CSR matrix. Halograph's time is that of all its processes, less that of a one-step job. GAT's kernel became about a fifth
faster after these runs.

| Graph | Model | PyTorch Geometric | fp32 | bf16 | fp32 gain | bf16 gain |
|---|---|---|---|---|---|---|
| Cora | sage | 55 (44-59) | 5.4 (5.2-5.7) | 5.1 (4.8-5.2) | 10.2x | 10.7x |
|  | gcn | 35 (27-37) | 3.1 (2.4-3.7) | 2.7 (1.8-3.5) | 11.3x | 13.2x |
|  | gin | 53 (45-54) | 5.1 (4.3-5.6) | 4.3 (3.3-4.6) | 10.4x | 12.5x |
|  | gat | 47 (41-51) | 8.4 (4.6-8.4) | 6.7 (5.1-6.8) | 5.6x | 7.1x |
| Amazon Computers | sage | 324 (278-441) | 52 (51-69) | 42 (41-44) | 6.3x | 7.7x |
|  | gcn | 252 (192-287) | 33 (25-38) | 21 (19-24) | 7.6x | 12.0x |
|  | gin | 345 (291-464) | 35 (32-40) | 19 (10-23) | 9.8x | 17.7x |
|  | gat | 616 (591-630) | 71 (67-93) | 54 (54-78) | 8.6x | 11.3x |
| Road-sensor, 200,000 nodes | sage | 1,665 (1,462-1,891) | 174 (154-211) | 92 (78-94) | 9.6x | 18.2x |
|  | gcn | 2,069 (1,948-2,280) | 142 (98-156) | 60 (18-81) | 14.6x | 34.5x |
|  | gin | 2,603 (1,981-2,612) | 184 (117-236) | 80 (63-156) | 14.1x | 32.5x |
|  | gat | 5,780 (5,053-5,921) | 651 (513-752) | 483 (416-552) | 8.9x | 12.0x |
| Road-sensor, 30,000 nodes, 256 features, hidden 256 | sage | 971 (940-1,132) | 276 (271-308) | 161 (151-225) | 3.5x | 6.0x |
|  | gcn | 810 (762-834) | 141 (132-169) | 83 (64-89) | 5.8x | 9.8x |
|  | gin | 1,647 (1,637-2,091) | 348 (321-426) | 190 (187-243) | 4.7x | 8.7x |
|  | gat | 1,855 (1,840-1,861) | 348 (287-353) | 266 (240-304) | 5.3x | 7.0x |

## Release 0.3.0: the example settings

These are of commit f10fe2e. The guard kept every job synchronous.

| `examples/` | Metric | Seeds | Halograph | Published |
|---|---|---|---|---|
| `cora-gcn.toml` | accuracy | 10 | 81.48 ± 0.96 | 81.0 |
| `cora-sage.toml` | accuracy | 10 | 80.95 ± 0.64 | 83.3 (DGL's example) |
| `cora-gat.toml` | accuracy | 10 | 82.08 ± 0.82 | |
| `amazon-computers-sage.toml` | accuracy | 3 | 93.15 ± 0.13 | 93.25 (tunedGNN) |
| `minesweeper-sage.toml` | ROC-AUC | 3 | 94.58 ± 0.25 | 93.51 (Platonov et al.) |
| `tolokers-sage.toml` | ROC-AUC | 3 | 83.45 ± 0.56 | 82.43 (Platonov et al.) |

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

# Sparse input features

## Problem

On Cora a step was only 1.7 to 4.3 times faster than PyTorch Geometric's in fp32 (single runs on a busy machine). The
first layer multiplies 1,433 features per node, and two dense GEMMs run at similar speeds. But only 1.3% of those
features are nonzero.

## Decision

A partition compresses its features, and a convolution its precomputed aggregate too, if at most one value in six is
nonzero. The first layer then gathers and scatters rows of the transposed fp32 weight. Rows under 128 columns are not
inspected, so the main job is unaffected.

`model_step --dataset DATASET --layers 2 --hidden 64`, ns per node, minimum of 20 steps, one thread of a busy machine:

| Graph | Model | fp32 dense | fp32 sparse | bf16 dense | bf16 sparse |
|---|---|---|---|---|---|
| Cora | GraphSAGE | 6,390 | 851 | 3,987 | 889 |
| | GCN | 3,180 | 531 | 1,168 | 392 |
| | GIN | 3,490 | 793 | 1,348 | 711 |
| | GAT, 4 heads | 4,075 | 1,115 | 2,428 | 894 |
| Chameleon | GraphSAGE | 15,489 | 3,437 | 6,833 | 3,545 |
| | GCN | 6,942 | 2,247 | 3,090 | 2,517 |
| | GIN | 6,588 | 2,987 | 3,798 | 2,306 |
| | GAT, 4 heads | 7,853 | 2,178 | 4,391 | 2,027 |

The features are 1.3% and 0.7% nonzero, and their aggregates 4.7% and 9.5%. The limit of one in six is an estimate from
these rows: at 9.5%, bf16 still gains 1.2 to 1.9 times. No graph near the limit was timed.

## Not built

- Transforming before aggregating would keep the operand at the features' own density, but needs source passes and
  halo features in every step. It would help graphs whose aggregate is dense although their features are sparse.
- The dataset and the worker still hold the features dense, so this saves time and little memory.
- GAT's residual weight still multiplies the dense features.

# Standardization and the drawn split

## Problem

Two UTM coordinate columns took a classifier from 96% to 24%, and the job succeeded. A target in miles per hour could end
worse than a constant. Users should not need to know that Adam at 0.01 expects values near 1.

## Where the transform is applied

| Option | Result |
|---|---|
| Store standardized values in `nodes.bin` | `predict` on another prepared dataset would see that dataset's units, not the model's |
| Fold the transform into the first layer's weights | Exact for the scale. The offset does not fold: GCN and GIN weigh it by the degree, and an isolated node has no neighbor mean |
| Store raw values, and transform them when a partition is built | Chosen. The job setting `standardize` can carry another model's transform, so one path serves local, HTTP and cluster datasets |

The transform is part of a job's record and settings, which are limited to 128 and 64 KiB. So a list has at most 512 entries with
rounded numbers, and wider matrices pool neighboring columns; such matrices are pixels or counts in one unit. The
statistics come from 512 evenly spaced batches of rows, because a whole pass would read 300 GB more for the largest graphs.

## Which columns

Standardizing every column would change every existing result, and would turn a rare word into a value of sqrt(N).
So only badly scaled columns are changed. Validation results of one seed, on a community graph of 3,000 nodes with 8 features,
GraphSAGE, hidden 16, 400 steps. A dash means that the rule leaves the input alone.

| Input, as mean ± deviation | Raw | Standardized |
|---|---|---|
| Features 0 ± 1 | 96.1% | - |
| With two noise columns 0 ± 9; 9 ± 1 | 94.7%; 95.8% | - |
| With two noise columns 0 ± 30; 300 ± 1; 4,700,000 ± 1,500 | 93.9%; 88.0%; 24.3% | 95.4%; 95.5%; 95.5% |
| Features 0 ± 0.1; 0 ± 0.006 | 96.6%; 94.8% | - |
| Features 0 ± 0.003; 0 ± 0.001 | 93.9%; 72.9% | 95.3%; 95.5% |
| Features 5 ± 0.5 | 94.8% | - |
| Features 5 ± 0.3; 5 ± 0.1; 0.9 ± 0.01 | 92.8%; 59.7%; 55.2% | 94.9%; 95.6%; 95.6% |

| Target | RMSE over the deviation, raw | Standardized |
|---|---|---|
| 0 ± 1; 0 ± 0.11; 3.5 ± 1 | 0.12; 0.14; 0.19 | - |
| 0 ± 0.01; 0 ± 0.001 | 0.70; 5.87 | 0.12 |
| 9 ± 1; 60 ± 7; 100,000 ± 10,000 | 0.46; 0.41; 1.86 | 0.12 |

The first rule asked for a mean above both 1 and 20 deviations, to spare indicators and unit-length embeddings. The rows
0.9 ± 0.01 and 9 ± 1 refuted it. Indicators are now spared by their zeros. The target 3.5 ± 1 would gain too, but Chameleon's
targets are at 3.6 deviations, and its results stay comparable. Road-sensor, Cora, Amazon computers, Minesweeper, Tolokers and
Chameleon keep their checksums.

## The drawn split

A permutation of the labeled rows gave exact shares, but one more label changed it, and `predict` then reported 85.9% test accuracy
for a model of 65.4%. A hash of the seed and the ID's text cannot change. The price is binomial counts, so a graph of a few
nodes may get no validation node. The model records the seed, and `predict` uses it. If training had the user's own split,
no drawn split is safe, and `predict` reports one figure for all labeled nodes.

## The constant model

The evaluation's sums already hold the class counts, and now also the moments of the targets, so the best constant costs no pass. It is
compared on the selection metric, because a useful model with class weights can have a lower accuracy than the largest class.

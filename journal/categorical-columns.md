# Categorical columns

## Problem

Road tables describe junctions and segments with words, such as OpenStreetMap's `highway` tag. `prepare` left such columns out
with a warning. Users could encode them with `pandas.get_dummies`, but a later table with one more category then shifts every feature.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Encoding | One-hot, in `prepare`. The first layer's weights are then an embedding, and no model, kernel or stored format changes | Embedding tables: 4 bytes per column instead of per category, but a new parameter kind in every model. Not built. Target encoding leaks labels |
| Which columns | Only those of `--categorical-columns` | Every text column: names, geometry and timestamps are text too, and integer codes would still need the flag |
| Where the vocabulary is | In the dataset's description, which the job's record, the archive and the weights file already carry. That limits it to 32 KiB per table | A file of the dataset, which `predict` would need after the dataset is deleted |
| An unseen or missing value | Zeros | A feature for unseen values, whose weights would never be trained. Column means, which make up a mixture of categories |
| Too many categories | A refusal, as soon as the limit is passed | Keeping the most frequent ones, which silently drops most of an ID column |
| A prepared dataset with other categories | Refused; `--categories-from` prepares it correctly | Permuting its columns while a job loads them |

## Gain

The published arrays are one-hot already, so their columns were turned back into one column of text. Dayton is from TAP (Huang, Hooi and Shu,
2023), and Paris from City-Networks (Liang et al., 2026). The models have 4 layers of width 32, `--residual --layer-norm`, and 100 steps on one worker.
Scores are the final model's on the test nodes, with their standard deviation over seeds.

| Graph, model and metric | Column | Seeds | Left out | Encoded |
|---|---|---|---|---|
| Dayton, GraphSAGE, ROC-AUC | Of nodes, 7 categories | 5 | 65.9 ± 0.6 | 68.8 ± 0.8 |
| Dayton, GINE with the node column, ROC-AUC | Of edges, 12 categories | 5 | 71.4 ± 0.9 | 73.2 ± 0.7 |
| Paris, GraphSAGE, accuracy | Of nodes, 9 categories | 3 | 31.8 ± 2.0 | 30.4 ± 2.1 |

Paris gains nothing: 95% of its nodes have one category.

## What the first version got wrong

It compared categories byte for byte, apart from `7.0` and `True`, which pandas writes where Parquet has `7` and `true`. Of 123 variants of
two sample tables, five then silently gained a feature: another letter case, a final period, a decomposed accent, full-width letters and a
no-break space. They are now refused, as for IDs and labels. Merging them would be wrong for codes in which `a` and `A` differ.

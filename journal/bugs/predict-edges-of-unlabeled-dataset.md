# `predict` did not score the edges of a dataset without pairs

**Found by** an independent test of the importer.

**Symptom.** A model of edge values refused what `prepare_parquet` makes of a graph without labels.

**Cause.** Only input files fell back to their edges.

**Fix.** `predict` derives a temporary dataset whose pairs are the stored edges, with their own features. A dataset does not keep the input's order, so a warning refers to `predictions.csv`.

**Cost.** With `--cluster` or a URL, the dataset still needs its own pairs.

**Test.** `test_dataset_without_pairs_gets_a_prediction_per_edge` in tests/e2e/export/test_pair_results.py.

# A new decoder's missing edge features got the old model's means

**Found by** an independent test of the clients. Release 0.4.0 refused the other feature names.

**Symptom.** With `--new-output-layer`, missing prices near 2 became 5,000, the mean of the old model's lengths. The RMSE was 3.0 instead of 0.43.

**Cause.** The [new decoder](new-decoder-lacked-edge-features.md) takes the dataset's edge features, but input files were still prepared with the old model's means and categories.

**Fix.** Unless the graph layers read edge features, the preparation inherits neither.

**Cost.** A new job needs `--categorical-columns` for its edges. A run of 0.4.0 that inherited them is [prepared once more](earlier-run-refused-by-new-input-rules.md) with them, which the first version forgot.

**Test.** `test_a_new_decoder_inherits_no_preparation_of_its_edge_features`.

# `predict` and fine-tuning read the training input's missing label as a target

**Found by** an independent test of the clients. After `train --missing-label=-999`, `predict` on the same files reported an RMSE of 468 instead of 1.16, and `--initial-weights` trained on the marker.

**Cause.** The dataset and the model did not record that flag.

**Fix.** Both record it, and it is the default for the label tables of the model's later input, with a note. It is dropped with `--new-output-layer`, whose labels are another quantity. Passing it as the flag itself was rejected, because the flag is an error for arrays.

**Limit.** A model of 0.4.0 has no record, and still needs the flag.

An independent retest found that a captured node model's marker 0 removed the real labels 0 of an edge task. It is also dropped for a new decoder. Dropping it with `--allow-mismatch` too was undone, because that flag is advised for a renamed feature. `test_missing_label_of_a_node_model_does_not_apply_to_edges` shows it.

**Cost.** One optional key in dataset.json, outside its checksum.

**Test.** `test_missing_label_of_training_is_implied`.

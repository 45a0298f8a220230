# `predict` and `--initial-weights` omitted the reverse edges of training

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After `train --undirected` on a graph in which one pair of nodes had two weights, `predict` on the same files fell from 99.5 to 62.9%. `--initial-weights` never added reverse edges.

**Cause.** `--undirected` was inferred from `is_symmetric`, which also requires equal weights, and weights files recorded neither.

**Fix.** A dataset records `has_unequal_reverse_edges` outside its checksum, and a weights file records that and `is_symmetric`. One function, `repeat_preparation`, applies the record for every command. Models of earlier releases have no record and are prepared as before. Cost: release 0.2.0 takes a dataset with the new key for damaged.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_and_initial_weights_repeat_a_flag_of_training` and `test_predict_refuses_a_dataset_without_the_reverse_edges_of_training`.

# Weights of 0.2.0 got no reverse edges

**Found by** an independent test of results.

**Symptom.** `--initial-weights` that 0.2.0 had trained with `--undirected` ran on the directed input, with exit status 0. So did `predict` for an old model whose reverse edges had unequal weights, and any initial weights on a prepared directed dataset.

**Cause.** Old weights files do not record the direction, and old summaries record only `is_symmetric`. Only `predict` checked a prepared dataset.

**Fix.** The summary.json beside the weights supplies `is_symmetric`. Without it, or if it describes an asymmetric weighted graph, both readings fit, so asymmetric input files need `--undirected` or `--directed`; `predict` also accepts the training dataset's checksum. The input of [another program's weights](foreign-weights-needed-direction.md) is read as given. `--initial-weights` checks a prepared dataset as `predict` does. Cost: the refusal comes after the preparation, and it also meets old models of directed weighted graphs.

**Test.** The last three tests of tests/fixtures/test_stored_degree_features.py, and `test_initial_weights_refuse_a_dataset_without_the_reverse_edges_of_training`.

# Layer-wise inference of a loaded model omitted its standardization

**Found by** an independent test of the clients. PyTorch Geometric's `inference` had an accuracy of 0.50, where `forward` had 0.99.

**Cause.** That method calls the layers directly, with only `x` and `edge_index`. It bypasses the extended classes' `forward`, the hooks of a captured module's copy, and edge weights and features.

**Fix.** `inference_per_layer`, which `inference` calls, raises `NotImplementedError` for such a model. An implementation would need the previous layer's residual and the edges' values, which the interface does not pass.

**Cost.** Such a model must be called as a whole.

**Test.** `test_layerwise_inference_that_would_omit_a_part_of_the_model_is_refused`.

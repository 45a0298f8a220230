# A product of two parameters used the previous pass's operand

Found by an independent test of captured models. A module with the weight `B @ A` reached 48% in PyTorch, and `predict` gave 25% with the same weights. Training losses were off by 1%, and evaluations and resumptions changed the digest.

**Cause.** `StageRun` packs the weights of all linear maps before any instruction runs. A global stage can compute such a weight itself, so the map read what the previous pass had left there, or zeros. The export verifies only its Python interpreter, which has no stages.

**Fix.** The executor binds and runs the instructions of a global stage one at a time. Moving the map to a later stage was not tried, because a new schedule can change the exchange points of stored jobs. The cost is one small set-up per global instruction, which was not measured.

**Test.** `test_module_with_computed_weights_trains_as_in_pytorch` generates modules whose weights, biases and factors are all computed, and compares 30 steps.

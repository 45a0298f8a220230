# `predict` refused the negative weights of its training input

**Found by** an independent test of the clients. `--allow-negative-weights` had to be repeated, although it selects no file or column.

**Cause.** Only dataset.json recorded negative weights, and `repeat_preparation` ignored them.

**Fix.** A job's description of its dataset and a model's file have `has_negative_edge_weights` if it is true, which implies the flag. A model that saw no negative weight still needs it.

**Cost.** One optional key. Models of 0.4.0 lack it, and need the flag as before.

**Tests.** `test_predict_and_initial_weights_repeat_a_flag_of_training` and `test_predict_refuses_negative_weights_that_training_lacked`.

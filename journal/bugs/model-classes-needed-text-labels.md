# A model's own class `None` needed `--text-labels` again

**Found by** an independent test of the clients. On the training input, `predict` reported no metrics, and `--initial-weights` was refused.

**Cause.** The check for labels that may be missing values or misspellings ignored the model's classes.

**Fix.** A column whose labels are all classes of the model, byte for byte, is not checked.

The same test found that `--initial-weights` of a directed model needs `--directed` for an OGB directory. That stays, because another OGB graph may list each undirected edge once.

**Cost.** None.

**Test.** `test_predict_and_initial_weights_repeat_a_flag_of_training`.

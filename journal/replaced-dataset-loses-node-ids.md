# `train` lost the node IDs of a replaced dataset

**Found by** the outside check of 0.2.0 (services).

**Symptom.** If `prepare` replaced the dataset during training, the results had no IDs, and the cluster was deleted.

**Cause.** The IDs were read from the dataset only at the end.

**Fix.** `train` copies them when it starts. Failing at the end would also have been correct, but would leave days of training unusable without the old input. Cost: one copy of the IDs while the command runs.

**Test.** `tests/e2e/continuation/test_interrupted_train.py`: `test_results_describe_the_trained_dataset_after_it_was_replaced`.

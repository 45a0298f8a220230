# `predict` scored labels of a single text class as the model's class 0

**Found** by an independent test of the clients. With only known positives as labels, 98.9% of the predictions were right, but `labeled_accuracy` was 0.011, without a warning.

**Cause.** A label file with one name was taken to name its column, so the class lost its name and counted as index 0. New pairs on a dataset were also prepared without the model's class names.

**Fix.** Every input is prepared with the model's class names, so a class of the model gets its index. A single name whose labels are all 0 is a class that the model lacks, and `predict` then reports no metrics and says why.

**Test.** `test_labels_of_a_single_class_are_scored_as_that_class_or_not_at_all` in tests/e2e/export/test_inference_routes.py.

# A model with the classes false, true and unknown rejected a graph with only the first two

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** `predict` had no metrics, and `--initial-weights` failed.

**Cause.** A column of only booleans was renamed to False and True, whatever the model's classes were.

**Fix.** A label that is a class of the model keeps its spelling.

**Test.** `test_boolean_labels_get_the_classes_of_a_model_that_has_a_third` in tests/e2e/export/test_recorded_preparation.py.

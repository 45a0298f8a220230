# `predict` reported wrong metrics after `--text-labels`

**Found by** an independent test of the clients.

**Symptom.** With the classes 0 to 11, validation accuracy was 97% in `train` and 19% in `predict` on the same files.

**Cause.** The label 2 was read as class index 2, whose name is "10".

**Fix.** If one of a model's class names is a number, a table's labels are read as text. A dataset that has only class indices is ambiguous for such a model: `predict` gives no metrics, and `--initial-weights` needs `--allow-mismatch`.

**Test.** `tests/e2e/export/test_name_checks.py`: `test_numbers_are_class_names_for_a_model_trained_with_text_labels`.

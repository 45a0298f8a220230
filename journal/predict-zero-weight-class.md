# `predict` failed on labels of a class without weight

**Found by** an independent test of the clients.

**Symptom.** A model with `--class-weights 0,1,1` gave no predictions for a graph whose labels were all 0.

**Cause.** The check for a training loss without weight also ran for a job of no steps.

**Fix.** It applies only to jobs with steps.

**Test.** `test_labels_of_a_class_without_weight_do_not_prevent_predictions`, which failed without the fix.

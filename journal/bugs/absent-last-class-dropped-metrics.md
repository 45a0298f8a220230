# A graph without the model's last class got no metrics, and could not be fine-tuned on

**Found** by an independent test of the clients. With the classes 0 to 2 in training and no node of class 2 a week later, `predict` on the dataset silently reported no metrics. `--initial-weights` was refused, with the advice to discard the output layer.

**Cause.** A dataset counts its classes up to the highest label. A job with other outputs than its dataset ignored all labels.

**Fix.** Class indices stay valid under more outputs, so `model_outputs` keeps them, and such a job may train. `--initial-weights` sets it, with a warning, because the labels might be other classes. `predict` explains every other case in which it ignores the labels. Setting the class count during the preparation would have covered only input files.

**Test.** `test_a_graph_without_the_last_class_has_the_classes_of_the_model` and `test_predict_says_why_other_labels_give_no_metrics` in tests/e2e/export/test_inference_routes.py.

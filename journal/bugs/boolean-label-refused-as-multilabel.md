# `--task multilabel` refused one column of true and false

**Found by** an independent test of the clients.

**Cause.** A single column of booleans became two named classes, whatever the task was.

**Fix.** In a multilabel or regression task, its values are 1 and 0.

**Cost.** None.

**Test.** `test_boolean_column_is_one_and_zero_in_a_task_without_classes`.

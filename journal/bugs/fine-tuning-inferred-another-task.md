# Fine-tuning inferred another task than the model's

**Found by** an independent test of the clients. A regression of two counts, whose later values were 0 and 1, became a multilabel job without a warning. A link model was refused with a message about a tensor's shape.

**Cause.** Unlike `predict`, `--initial-weights` inferred the task from the new labels.

**Fix.** Without `--new-output-layer` or `--task`, input files get the model's task, and a dataset of another task is refused. A captured model of nodes may become the encoder of an edge task, so it implies none, and its input files are checked like a dataset.

An independent retest found that such a run could then not be resumed or replayed with its own flags. `--resume-from` and `--replay` now imply the task too. Another retest found that a link model turned a new column of edge labels into links, and implying nothing then lost the task for the model's own column. Unless the column has the recorded name, the command is now refused without `--task` or `--new-output-layer`.

**Cost.** Such a change of the task needs a flag.

**Test.** `test_initial_weights_imply_their_task`.

# Fine-tuning a link model ignored `--label-columns`

**Found by** an independent retest. The job trained link prediction again, with exit status 0. Release 0.4.0 was not affected.

**Cause.** The model's task [is implied](fine-tuning-inferred-another-task.md), and only `--edge-label-columns` counted as ambiguous.

**Fix.** `--label-columns` is refused too without `--task` or `--new-output-layer`, unless a flag selects pair targets.

**Cost.** Such a command needs `--task`, also to continue a run of 0.4.0.

**Test.** `test_link_model_implies_no_task_for_node_labels`.

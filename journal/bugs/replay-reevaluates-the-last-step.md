# A replay replaces the scheduled evaluation of a shortened job's last step (open)

**Found by** reading the code for the cause of a replay whose last losses differed by about 1e-10. That run had another trigger, a result that was computed twice, which is fixed.

**Symptom.** A job is cancelled at a step with a scheduled evaluation, and resumed with `--steps` equal to that step. The last history record of its replay then has other metrics: losses by 1e-10 to 1e-8 if the resumption had other workers, and ROC AUC by up to 1e-4 on any workers. Weights, predictions and the summary's metrics are equal.

**Cause.** The job evaluated that step when it was not the last, on the step's partition map and with the ROC AUC of a histogram. `Evaluator::evaluate_result` keeps a record that has metrics. The replay knows its last step from the start, so it makes the final evaluation instead, on the result's map and with the refined ROC AUC.

**Wrong guess.** That any graph shows the losses' difference. On the tests' community graph, two and three workers gave equal losses in four of four jobs. `road-sensor` differed in every run.

| Considered | Why it was not built |
|---|---|
| The job evaluates the step again | A scheduled evaluation has already changed the best model and the count of early stopping, and only a final one stores what it replaced |
| The replay keeps its scheduled evaluation whenever the map changes | A job that knew its last step has the final one there, and the ROC AUC differs without a new map |
| The history records which evaluation its last line has | That is the fix. It changes the model state, the export, the replay's upload and the trainer, for metrics that the summary has right |

**Test,** expected to fail: `test_replay_keeps_the_scheduled_evaluation_before_a_last_map`.

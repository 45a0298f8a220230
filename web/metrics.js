// The names and formats of metrics. A key is "validation_" and a name, as in a job's selection_metric.
import { formatCount, formatNumber, formatPercent } from "./format.js";

const LABELS = { accuracy: "accuracy", f1: "F1", roc_auc: "ROC AUC", mae: "MAE", rmse: "RMSE", mrr: "MRR" };

// The metric that selects the job's best model.
export function getJobMetric(job) {
  const key = job.selection_metric ?? "validation_accuracy";
  const name = key.replace("validation_", "");
  return {
    key,
    trainingKey: `train_${name}`,
    label: LABELS[name] ?? name.replace("_at_", "@"),
    formatValue: name === "accuracy" ? formatPercent : formatNumber,
  };
}

// The history of a job that has saved steps is empty while no live worker holds its checkpoint.
export function getCurveSource(job, history, key) {
  return { history, key, hasValues: history.length === 0 && job.saved_step > 0 };
}

export function formatEarlyStopping(job) {
  if (job.stopped_early) return `Stopped at step ${formatCount(job.step)}`;
  if (!job.early_stopping_evaluations) return "Off";
  return `${job.evaluations_since_best} of ${job.early_stopping_evaluations} evaluations`;
}

// One job: its state, curves, partitions, exchange mode and events.
import { openCancelDialog, renderCancelDialog } from "./cancel_dialog.js";
import { createFacts, createJobBadges, createNote, createStepProgress, hasJobEnded } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { renderForecastErrors } from "./forecast_panel.js";
import { formatCount, formatDuration, formatNumber, formatPercent, formatTime } from "./format.js";
import { renderLineChart } from "./line_chart.js";
import { formatEarlyStopping, getCurveSource, getJobMetric } from "./metrics.js";
import { renderPartitions, resetPartitionSelection } from "./partition_panel.js";
import { renderProfile } from "./profile_panel.js";

function formatDescription({ job_id, owner, dataset, dataset_info, config }) {
  const graph = `${formatCount(dataset_info.node_count)} nodes, ${formatCount(dataset_info.edge_count)} edges`;
  const model = config.program
    ? `captured model ${JSON.parse(config.program).class}`
    : `${config.model}, ${config.layers} layers, hidden size ${config.hidden}`;
  const optimizer = `${config.optimizer}, learning rate ${config.learning_rate}`;
  return [job_id, owner, `${dataset} (${graph})`, model, optimizer].join(" · ");
}

function renderHeading(jobId, { progress, job, user }) {
  const name = progress?.name || jobId;
  document.title = `${name} · Halograph`;
  updateChildren(getElement("job-name"), name);
  updateChildren(getElement("job-state"), progress ? createJobBadges(progress) : null);
  const archiveWarning = progress?.archive_error && `Not archived: ${progress.archive_error}`;
  const reasons = new Set([progress?.reason || archiveWarning, progress?.data_error].filter(Boolean));
  updateChildren(getElement("job-reason"), [...reasons].join("; "));
  updateChildren(getElement("job-description"), job ? formatDescription(job) : "");
  const canCancel =
    progress && user && !hasJobEnded(progress) && (user.is_administrator || user.name === progress.owner);
  getElement("cancel").hidden = !canCancel;
  getElement("cancel").onclick = openCancelDialog;
  if (progress) renderCancelDialog(progress);
}

const hasReportedStep = (progress) => progress.loss !== null;

const formatTimeLimit = (progress) =>
  `${formatDuration(progress.run_seconds)} of ${formatDuration(progress.time_limit_seconds)}`;

function renderFacts(progress, summary, metric) {
  const facts = {
    Step: createStepProgress(progress),
    "Saved step": formatCount(progress.saved_step),
    Loss: formatNumber(progress.loss),
    [`Validation ${metric.label}`]: metric.formatValue(progress.metrics[metric.key]),
    [`Best ${metric.label}`]: metric.formatValue(progress.best_metric),
    "Best step": formatCount(progress.best_step),
    "Early stopping": formatEarlyStopping(progress),
    Elapsed: formatDuration(progress.elapsed_seconds),
    Remaining: formatDuration(progress.remaining_seconds),
    "Median step time": formatDuration(summary?.step_seconds_median || null),
    Exchange: hasReportedStep(progress) ? progress.exchange_mode : "–",
    Priority: progress.priority,
    ...(progress.time_limit_seconds && { "Time limit": formatTimeLimit(progress) }),
    Preemptions: formatCount(progress.preemption_count),
    Recoveries: formatCount(progress.recovery_count),
    Rebalances: formatCount(progress.rebalance_count),
  };
  updateChildren(getElement("job-facts"), createFacts(facts));
}

function createEventList(events) {
  if (events.length === 0) return createNote("No events.");
  const createItem = ({ time, message }) =>
    createElement("li", {}, createElement("time", { class: "secondary" }, formatTime(time)), message);
  return createElement(
    "ol",
    { class: "events", tabindex: 0, "aria-label": "events" },
    events.map(createItem).reverse(),
  );
}

function formatExchange(progress) {
  if (progress.exchange_mode === "fresh") return "Fresh: every step uses the current boundary rows.";
  if (progress.embedding_error !== undefined) {
    return (
      `Corrected: boundary rows are at most ${progress.staleness_bound} steps old. ` +
      `Their error is ${formatPercent(progress.embedding_error)}, ` +
      `at ${progress.embedding_bits_per_value.toFixed(1)} bits per value.`
    );
  }
  const before = formatPercent(progress.cache_error_before_correction);
  const after = formatPercent(progress.cache_error_after_correction);
  return (
    `Stale: boundary rows are at most ${progress.staleness_bound} steps old. ` +
    `The cache error is ${before} before correction and ${after} after it.`
  );
}

function renderExchange(progress) {
  const lines = hasReportedStep(progress)
    ? [formatExchange(progress), progress.exchange_reason && `Reason: ${progress.exchange_reason}`]
    : ["No step has been reported."];
  updateChildren(
    getElement("exchange"),
    lines.filter(Boolean).map((line) => createElement("p", {}, line)),
  );
}

function renderDetails({ progress, job, history, logs }) {
  getElement("job-details").hidden = !progress;
  if (!progress) return;
  const metric = getJobMetric(progress);
  renderFacts(progress, job?.summary, metric);
  const markers = { history: history?.history ?? [], savedStep: progress.saved_step };
  const renderChart = (elementId, title, formatValue, trainingKey, validationKey) => {
    const sources = [
      { label: "training", ...getCurveSource(progress, markers.history, trainingKey) },
      { label: "validation", ...getCurveSource(progress, markers.history, validationKey) },
    ];
    renderLineChart(getElement(elementId), title, formatValue, sources, markers);
  };
  renderChart("loss-chart", "loss", formatNumber, "loss", "validation_loss");
  renderChart("metric-chart", metric.label, metric.formatValue, metric.trainingKey, metric.key);
  renderForecastErrors(progress.metrics);
  renderPartitions(progress);
  renderProfile(job?.summary?.profile);
  renderExchange(progress);
  updateChildren(getElement("events"), logs ? createEventList(logs.events) : createNote("Loading…"));
}

export function createJobView(jobId) {
  const path = `/v1/jobs/${jobId}`;
  resetPartitionSelection();
  return {
    elementId: "job-view",
    resources: {
      progress: { path: `${path}/progress`, intervalSeconds: 2 },
      job: { path, intervalSeconds: 5 },
      history: { path: `${path}/history`, intervalSeconds: 5 },
      logs: { path: `${path}/logs`, intervalSeconds: 3 },
    },
    renderData(data) {
      renderHeading(jobId, data);
      renderDetails(data);
    },
  };
}

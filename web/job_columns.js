// The columns of the tables of jobs.
import { createJobBadges, createNote, createStepProgress, getDisplayedState } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { getJobMetric } from "./metrics.js";
import { createColumn } from "./table.js";

export const getJobName = (job) => job.name || job.job_id;

export const createJobLink = (jobId, text) => createElement("a", { href: `#/jobs/${jobId}` }, text);

export function formatSetting(job, name) {
  const value = job.settings[name];
  if (name === "checkpoint_interval" && value === 0) return "auto";
  if (typeof value === "boolean") return value ? "on" : "off";
  return value === "" ? "–" : String(value ?? "auto");
}

function createBestCell(job) {
  if (!Number.isFinite(job.best_metric)) return "–";
  const { label, formatValue } = getJobMetric(job);
  return [
    createElement("strong", {}, formatValue(job.best_metric)),
    createNote(`${label} at step ${formatCount(job.best_step)}`),
  ];
}

const formatRemainingTime = (job) =>
  Number.isFinite(job.remaining_seconds) ? `about ${formatDuration(job.remaining_seconds)} left` : "";

const formatPreemptions = (count) => (count > 0 ? `${count} preemption${count === 1 ? "" : "s"}` : "");

export const PRIORITY_COLUMN = {
  getValue: (job) => ["high", "normal", "low"].indexOf(job.priority),
  createCell: (job) => [job.priority, createNote(formatPreemptions(job.preemption_count))],
};

export const JOB_COLUMNS = {
  Job: { getValue: getJobName, createCell: (job) => createJobLink(job.job_id, getJobName(job)) },
  State: {
    getValue: getDisplayedState,
    createCell: (job) => [
      ...createJobBadges(job),
      createNote(job.reason || (job.stopped_early ? "stopped early" : "")),
    ],
  },
  Step: {
    getValue: (job) => job.step,
    createCell: (job) => [...createStepProgress(job), createNote(`saved ${formatCount(job.saved_step)}`)],
  },
  "Best validation": {
    // Each metric's best value comes first.
    getValue: (job) =>
      Number.isFinite(job.best_metric)
        ? [
            job.selection_metric,
            job.selection_loss ?? -1,
            job.is_higher_metric_better ? -job.best_metric : job.best_metric,
          ]
        : null,
    createCell: createBestCell,
  },
  Elapsed: {
    getValue: (job) => job.elapsed_seconds,
    createCell: (job) => [formatDuration(job.elapsed_seconds), createNote(formatRemainingTime(job))],
  },
  Workers: createColumn("workers", formatCount),
  Submitted: {
    getValue: (job) => job.submission_time,
    createCell: (job) => [formatTime(job.submission_time), createNote(`by ${job.owner}`)],
  },
};

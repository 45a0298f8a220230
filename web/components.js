// Fragments that the cluster view and the job view share.
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

export const hasJobEnded = (job) => ["succeeded", "failed", "cancelled"].includes(job.state);

// Of a job or a worker. A running job computes nothing while one of its workers is unresponsive.
export function getDisplayedState(item) {
  if (item.state === "busy" && item.is_unresponsive) return "unresponsive";
  if (item.data_error && hasJobEnded(item)) return `${item.state} (data ${item.data_state})`;
  return item.state === "running" && item.unresponsive_worker_count > 0 ? "waiting" : item.state;
}

export const createNote = (text) => createElement("p", { class: "secondary" }, text);

export const createStateBadge = (state) =>
  createElement("span", { class: "badge", "data-state": state }, state);

const PENDING_STOP_LABELS = { cancellation: "cancelling", preemption: "pausing", time_limit: "stopping" };

// A job keeps its state until the checkpoint of a pending stop is saved.
export const createJobBadges = (job) => [
  createStateBadge(getDisplayedState(job)),
  ...(job.pending_stop ? [" ", createStateBadge(PENDING_STOP_LABELS[job.pending_stop])] : []),
];

export function createStepProgress(job) {
  return [
    `${formatCount(job.step)} / ${formatCount(job.total_steps)}`,
    createElement("progress", { value: job.step, max: Math.max(job.total_steps, 1), "aria-label": "Steps" }),
  ];
}

// `facts` maps a label to its value.
export function createFacts(facts) {
  return Object.entries(facts).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
}

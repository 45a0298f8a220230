// Fragments that the cluster view and the job view share.
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

export const hasJobEnded = (job) => ["succeeded", "failed", "cancelled"].includes(job.state);

// A running job computes nothing while one of its workers is unresponsive.
export function getDisplayedState(job) {
  if (job.data_error && hasJobEnded(job)) return `${job.state} (data ${job.data_state})`;
  return job.state === "running" && job.unresponsive_worker_count > 0 ? "waiting" : job.state;
}

export const createNote = (text) => createElement("p", { class: "secondary" }, text);

export const createStateBadge = (state) =>
  createElement("span", { class: "badge", "data-state": state }, state);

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

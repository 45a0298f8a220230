// The overview: the queue, the workers and the ended jobs.
import {
  createFacts,
  createNote,
  createStateBadge,
  createStepProgress,
  createTable,
  hasJobEnded,
} from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatByteCount, formatCount, formatNumber, formatTime } from "./format.js";

const createJobLink = (jobId, text) => createElement("a", { href: `#/jobs/${jobId}` }, text);

const JOB_COLUMNS = {
  Job: (job) => createJobLink(job.job_id, job.name || job.job_id),
  Owner: (job) => job.owner,
  State: (job) => [createStateBadge(job.state), createNote(job.reason)],
  Step: createStepProgress,
  Saved: (job) => formatCount(job.saved_step),
  Loss: (job) => formatNumber(job.loss),
  Workers: (job) => formatCount(job.workers || job.requested_workers),
  Submitted: (job) => formatTime(job.submission_time),
};

const WORKER_COLUMNS = {
  Worker: (worker) => worker.name,
  Machine: (worker) => worker.machine,
  State: (worker) => createStateBadge(worker.state),
  Job: (worker) => (worker.job_id ? createJobLink(worker.job_id, worker.job_id) : ""),
  Partition: (worker) => worker.partition,
  Cores: (worker) => formatCount(worker.core_count),
  Memory: (worker) => formatByteCount(worker.memory_bytes),
};

const collator = new Intl.Collator("en", { numeric: true });

const countInState = (items, ...states) => items.filter((item) => states.includes(item.state)).length;

// Workers that need attention come first.
function compareWorkers(first, second) {
  const isHealthy = (worker) => ["idle", "busy"].includes(worker.state);
  return isHealthy(first) - isHealthy(second) || collator.compare(first.name, second.name);
}

function renderTable(elementId, columns, items) {
  const filter = getElement("filter").value.trim().toLowerCase();
  const matchesFilter = (item) =>
    [item.name, item.job_id, item.owner, item.machine, item.state].some((text) =>
      text?.toLowerCase().includes(filter),
    );
  updateChildren(
    getElement(elementId),
    items ? createTable(columns, items.filter(matchesFilter)) : createNote("Loading…"),
  );
}

function renderData(data) {
  const jobs = data.jobs?.jobs;
  const workers = data.workers?.workers;
  const facts = {
    "Running jobs": jobs && countInState(jobs, "starting", "running"),
    "Recovering or stalled": jobs && countInState(jobs, "recovering", "stalled"),
    "Queued jobs": jobs && countInState(jobs, "queued"),
    Machines: workers && new Set(workers.map((worker) => worker.machine)).size,
    "Busy workers": workers && countInState(workers, "busy"),
    "Idle workers": workers && countInState(workers, "idle"),
    "Lost workers": workers && countInState(workers, "lost"),
  };
  for (const label of Object.keys(facts)) facts[label] = formatCount(facts[label]);
  updateChildren(getElement("cluster-facts"), createFacts(facts));
  const compareJobs = (first, second) => (first.state === "queued") - (second.state === "queued");
  renderTable("unfinished-jobs", JOB_COLUMNS, jobs?.filter((job) => !hasJobEnded(job)).sort(compareJobs));
  renderTable("workers", WORKER_COLUMNS, workers?.sort(compareWorkers));
  renderTable("ended-jobs", JOB_COLUMNS, jobs?.filter(hasJobEnded).reverse());
}

export function createClusterView() {
  return {
    elementId: "cluster-view",
    resources: {
      jobs: { path: "/v1/jobs", intervalSeconds: 2 },
      workers: { path: "/v1/workers", intervalSeconds: 2 },
    },
    renderData,
  };
}

// The overview: the queue, the workers and the ended jobs.
import { MAX_COMPARED_COUNT } from "./comparison_view.js";
import { createFacts, createNote, createStateBadge, getDisplayedState, hasJobEnded } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatByteCount, formatCount } from "./format.js";
import { JOB_COLUMNS, PRIORITY_COLUMN, createJobLink, formatSetting, getJobName } from "./job_columns.js";
import { MACHINE_COLUMN, Table, compareValues, createColumn } from "./table.js";

const JOBS_PER_PAGE = 200;
const MAX_SETTING_COUNT = 3;
const FILTERED_KEYS = ["name", "job_id", "sweep_id", "owner", "priority", "machine", "rack"];

const WORKER_COLUMNS = {
  Worker: createColumn("name"),
  Machine: MACHINE_COLUMN,
  State: {
    getValue: getDisplayedState,
    createCell: (worker) => [
      createStateBadge(getDisplayedState(worker)),
      createNote(worker.exclusion_reason ?? ""),
    ],
  },
  Job: createColumn("job_id", (jobId) => jobId && createJobLink(jobId, jobId)),
  Partition: createColumn("partition"),
  Cores: createColumn("core_count", formatCount),
  Memory: createColumn("memory_bytes", formatByteCount),
};

const unfinishedTable = new Table("unfinished-jobs");
const endedTable = new Table("ended-jobs");
const workerTable = new Table("workers");
const selectedJobIds = new Set();
// Jobs that this page has shown as unfinished. They stay when they end, even if they are not among the latest.
const watchedJobIds = new Set();
let endedJobLimit = JOBS_PER_PAGE;
let displayedData = {};

const countInState = (items, ...states) =>
  items.filter((item) => states.includes(getDisplayedState(item))).length;

const isWorkerHealthy = (worker) => ["idle", "busy"].includes(getDisplayedState(worker));

const sortByKey = (items, getKey) =>
  items?.toSorted((first, second) => compareValues(getKey(first), getKey(second)));

function createCheckbox(job) {
  const attributes = { type: "checkbox", value: job.job_id, "aria-label": `Compare ${getJobName(job)}` };
  return createElement("input", attributes);
}

// Of the settings `names`, it shows those in which the filtered `jobs` still differ.
function renderJobTable(table, jobs, names = [], hasOlderJobs = false) {
  const hasSeveralValues = (name) => new Set(jobs.flatMap((job) => job.settings[name] ?? [])).size > 1;
  const { Job, State, Step, ...otherColumns } = JOB_COLUMNS;
  const shownNames = names
    .filter((name) => name !== "steps" && hasSeveralValues(name))
    .slice(0, MAX_SETTING_COUNT);
  const Settings = {
    getValue: (job) => shownNames.map((name) => job.settings[name]),
    createCell: (job) => shownNames.map((name) => createNote(`${name} ${formatSetting(job, name)}`)),
  };
  const columns = {
    Job: { ...Job, createCell: (job) => [createCheckbox(job), Job.createCell(job)] },
    State,
    ...(table === unfinishedTable && { Priority: PRIORITY_COLUMN }),
    Step,
    ...(shownNames.length > 0 && { Settings }),
    ...otherColumns,
  };
  table.renderItems(columns, jobs, hasOlderJobs ? "None among the latest jobs." : undefined);
}

function applyFilter(items) {
  const filter = getElement("filter").value.trim().toLowerCase();
  return items?.filter((item) =>
    [...FILTERED_KEYS.map((key) => item[key]), getDisplayedState(item)].some((text) =>
      text?.toLowerCase().includes(filter),
    ),
  );
}

function listEndedJobs({ watched, latest }) {
  if (!latest) return undefined;
  const latestIds = new Set(latest.jobs.map((job) => job.job_id));
  const olderJobs = watched?.jobs.filter((job) => !latestIds.has(job.job_id)) ?? [];
  return [...olderJobs, ...latest.jobs].filter(hasJobEnded).reverse();
}

// A refresh or a new order reuses a row's elements for another job.
function renderSelection() {
  const { unfinished, watched, latest } = displayedData;
  const jobs = [unfinished, watched, latest].flatMap((list) => list?.jobs ?? []);
  const jobIds = [...selectedJobIds].filter((jobId) => jobs.some((job) => job.job_id === jobId));
  for (const checkbox of getElement("cluster-view").querySelectorAll("[type=checkbox]")) {
    checkbox.checked = selectedJobIds.has(checkbox.value);
    checkbox.disabled = !checkbox.checked && jobIds.length >= MAX_COMPARED_COUNT;
  }
  getElement("compare").hidden = jobIds.length === 0;
  getElement("compare").href = `#/compare/${jobIds.join(",")}`;
  updateChildren(getElement("compare"), `Compare the selected jobs (${jobIds.length})`);
}

function renderFacts(jobs, workers) {
  const facts = {
    "Running jobs": jobs && countInState(jobs, "starting", "running"),
    "Interrupted jobs": jobs && countInState(jobs, "waiting", "recovering", "stalled"),
    "Queued jobs": jobs && countInState(jobs, "queued"),
    Machines: workers && new Set(workers.map((worker) => worker.machine)).size,
    "Busy workers": workers && countInState(workers, "busy"),
    "Idle workers": workers && countInState(workers, "idle"),
    "Lost or excluded": workers && countInState(workers, "lost", "excluded"),
    "Other workers": workers && workers.length - countInState(workers, "busy", "idle", "lost", "excluded"),
  };
  for (const label of Object.keys(facts)) facts[label] = formatCount(facts[label]);
  updateChildren(getElement("cluster-facts"), createFacts(facts));
}

function renderData(data) {
  displayedData = data;
  const { unfinished, latest } = data;
  for (const job of unfinished?.jobs ?? []) watchedJobIds.add(job.job_id);
  const workers = data.workers?.workers;
  renderFacts(unfinished?.jobs, workers);
  renderJobTable(
    unfinishedTable,
    sortByKey(applyFilter(unfinished?.jobs), (job) => job.queue_position ?? 0),
    unfinished?.differing_settings,
  );
  // Workers that need attention come first.
  workerTable.renderItems(
    WORKER_COLUMNS,
    sortByKey(applyFilter(workers), (worker) => [isWorkerHealthy(worker), worker.name]),
  );
  const hasOlderJobs = Boolean(latest?.next_before);
  renderJobTable(endedTable, applyFilter(listEndedJobs(data)), latest?.differing_settings, hasOlderJobs);
  getElement("load-older").hidden = !hasOlderJobs;
  renderSelection();
}

function getWatchedJobsPath() {
  const unfinishedIds = new Set(displayedData.unfinished?.jobs.map((job) => job.job_id));
  const jobIds = [...watchedJobIds].filter((jobId) => !unfinishedIds.has(jobId)).slice(-JOBS_PER_PAGE);
  return jobIds.length > 0 ? `/v1/jobs?job_ids=${jobIds.join(",")}` : null;
}

export function resetClusterView() {
  selectedJobIds.clear();
  watchedJobIds.clear();
  endedJobLimit = JOBS_PER_PAGE;
  getElement("filter").value = "";
}

export function createClusterView() {
  return {
    elementId: "cluster-view",
    resources: {
      unfinished: { path: "/v1/jobs?state=unfinished", intervalSeconds: 2 },
      latest: {
        get path() {
          return `/v1/jobs?limit=${endedJobLimit + (displayedData.unfinished?.jobs.length ?? 0)}`;
        },
        intervalSeconds: 2,
      },
      watched: {
        get path() {
          return getWatchedJobsPath();
        },
        intervalSeconds: 2,
      },
      workers: { path: "/v1/workers", intervalSeconds: 2 },
    },
    renderData,
  };
}

getElement("cluster-view").addEventListener("click", ({ target }) => {
  if (target.id === "load-older") endedJobLimit += JOBS_PER_PAGE;
  if (target.type === "checkbox" && !selectedJobIds.delete(target.value)) selectedJobIds.add(target.value);
  renderSelection();
});

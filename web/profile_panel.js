// Where a job's time went: its phases, and the workers for which the others waited.
import { createNote } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { Table, createColumn } from "./table.js";

// Some worker is last in every round, so smaller delays get no notice.
const MIN_NOTICED_SHARE = 0.2;
const MIN_NOTICED_SECONDS = 1;

const PHASE_LABELS = { setup: "set-up", all_reduces: "all-reduces" };
const REASON_LABELS = {
  host: "time taken by its host",
  slower_processor: "a slower processor",
  more_work: "more work",
  sending: "sending",
  disk: "its disk",
  network: "its network",
};

const formatPhase = (phase) => PHASE_LABELS[phase] ?? phase.replaceAll("_", " ");

const createShareColumn = (activity) => ({
  getValue: (phase) => phase.shares?.[activity],
  createCell: (phase) => formatPercent(phase.shares?.[activity]),
});

const PHASE_COLUMNS = {
  Phase: createColumn("phase", formatPhase),
  Rounds: createColumn("round_count", formatCount),
  Limit: createColumn("limit_seconds", formatDuration),
  Half: createColumn("half_seconds", formatDuration),
  "90%": createColumn("p90_seconds", formatDuration),
  Last: createColumn("last_seconds", formatDuration),
  Tail: createColumn("long_tail_seconds", formatDuration),
  Computing: createShareColumn("computing"),
  Sending: createShareColumn("sending"),
  Disk: createShareColumn("disk"),
  Rows: createShareColumn("waiting_for_rows"),
  Workers: createShareColumn("waiting_for_workers"),
  Host: createShareColumn("host"),
};

const WORKER_COLUMNS = {
  "Last worker": createColumn("worker"),
  Machine: createColumn("machine"),
  Rounds: createColumn("round_count", formatCount),
  Delay: createColumn("delay_seconds", formatDuration),
  Reason: createColumn("reason", (reason) => REASON_LABELS[reason]),
};

const phaseTable = new Table("profile-phases");
const workerTable = new Table("profile-workers");

function createNotices({ last_workers, job_seconds, no_phase_seconds }) {
  const minSeconds = Math.max(MIN_NOTICED_SHARE * (job_seconds - no_phase_seconds), MIN_NOTICED_SECONDS);
  return last_workers
    .filter(({ delay_seconds }) => delay_seconds >= minSeconds)
    .map(({ worker, machine, delay_seconds, reason }) =>
      createElement(
        "p",
        { class: "notice" },
        createElement("strong", {}, `${worker} on ${machine}`),
        ` has delayed the job by ${formatDuration(delay_seconds)}, `,
        `or ${formatPercent(delay_seconds / job_seconds)} of its time. `,
        `The main reason is ${REASON_LABELS[reason]}.`,
      ),
    );
}

function createLegend({ step_seconds_median, step_seconds_p99 }) {
  return createNote([
    `The typical step took ${formatDuration(step_seconds_median || null)}, `,
    `and the slowest 1% at least ${formatDuration(step_seconds_p99 || null)}. `,
    "Half, 90% and Last add up when that many workers had finished each round. ",
    "The shares are of the mean worker's time up to the 90%; Rows and Workers are waits for those. ",
    "The limit is the arithmetic at the workers' peak rate.",
  ]);
}

export function renderProfile(profile) {
  getElement("profile").hidden = !profile?.phases.length;
  if (getElement("profile").hidden) return;
  const { job_seconds, limit_seconds, long_tail_seconds, no_phase_seconds } = profile;
  updateChildren(getElement("profile-notices"), createNotices(profile));
  phaseTable.renderItems(PHASE_COLUMNS, [
    ...profile.phases,
    { phase: "no_phase", last_seconds: no_phase_seconds },
    { phase: "job", limit_seconds, last_seconds: job_seconds, long_tail_seconds },
  ]);
  updateChildren(getElement("profile-legend"), createLegend(profile));
  workerTable.renderItems(WORKER_COLUMNS, profile.last_workers, "No worker has delayed another.");
}

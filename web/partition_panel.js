// The partitions of a job: which are stragglers, three heat maps, and the figures of the selected one.
import { createNote, createStateBadge, hasJobEnded } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { computeColumnCount, createHeatMap } from "./heat_map.js";
import { MACHINE_COLUMN, Table, compareValues, createColumn } from "./table.js";

const MAX_LISTED_COUNT = 5;
// A partition is slow if it is busy for this many times the median, and this share of a step longer.
const MIN_SLOW_RATIO = 2;
const MIN_SLOW_STEP_SHARE = 0.5;

const PARTITION_COLUMNS = {
  Partition: createColumn("partition"),
  Worker: createColumn("worker"),
  Machine: MACHINE_COLUMN,
  Condition: { getValue: getCondition, createCell: (partition) => createStateBadge(getCondition(partition)) },
  Step: createColumn("step", formatCount),
  Busy: createColumn("busy_seconds", formatDuration),
  Waiting: createColumn("wait_seconds", formatDuration),
  Staleness: createColumn("max_staleness"),
  "Work share": createColumn("work_share", formatPercent),
};

const table = new Table("partition-table");
let displayedProgress = null;
// Null selects the slowest partition.
let chosenIndex = null;

const hasTimings = (partition) => partition.busy_seconds > 0;
const formatIdentity = ({ partition, worker, machine }) => `partition ${partition} (${worker} on ${machine})`;

function getCondition(partition) {
  if (partition.is_unresponsive) return "unresponsive";
  if (partition.straggler) return "straggler";
  return partition.is_slow ? "slow" : "normal";
}

function sortBySlowness(partitions) {
  const getKey = (entry) => [entry.is_unresponsive, entry.straggler, entry.busy_seconds];
  return partitions.toSorted((first, second) => compareValues(getKey(second), getKey(first)));
}

function computeMedianBusySeconds(partitions) {
  const values = partitions.filter(hasTimings).map((partition) => partition.busy_seconds);
  return values.sort((first, second) => first - second)[Math.floor((values.length - 1) / 2)];
}

// The scales are fixed: one stretched to the observed range would show noise as a straggler.
function listHeatMaps({ partitions, staleness_bound }, medianSeconds) {
  const computeShares = (computeShare) =>
    partitions.map((partition) =>
      hasTimings(partition) && !partition.is_unresponsive ? computeShare(partition) : null,
    );
  return [
    {
      title: "Step time, without waiting",
      scaleLabels: [`median (${formatDuration(medianSeconds)})`, "2× or more"],
      shares: computeShares(({ busy_seconds }) => busy_seconds / medianSeconds - 1),
    },
    {
      title: "Waiting for other partitions",
      scaleLabels: ["0%", "100% of a step"],
      shares: computeShares(({ busy_seconds, wait_seconds }) => wait_seconds / (busy_seconds + wait_seconds)),
    },
    {
      title: "Staleness of the oldest row",
      scaleLabels: ["0", `bound (${staleness_bound} steps)`],
      shares: computeShares(({ max_staleness }) => max_staleness / Math.max(staleness_bound, 1)),
    },
  ];
}

function createNotice(label, partitions, formatDetails) {
  if (partitions.length === 0) return null;
  const entries = partitions
    .slice(0, MAX_LISTED_COUNT)
    .map((entry) => `${formatIdentity(entry)}, ${formatDetails(entry)}`);
  if (partitions.length > MAX_LISTED_COUNT) entries.push(`and ${partitions.length - MAX_LISTED_COUNT} more`);
  return createElement(
    "p",
    { class: "notice" },
    createElement("strong", {}, `${label}: `),
    entries.join("; "),
  );
}

// The leader's detector requires a delay in most steps, whereas these means also show rare long stops.
function isSlow({ busy_seconds, wait_seconds }, medianSeconds) {
  const minDelaySeconds = MIN_SLOW_STEP_SHARE * (busy_seconds + wait_seconds);
  return busy_seconds >= Math.max(MIN_SLOW_RATIO * medianSeconds, medianSeconds + minDelaySeconds);
}

function renderNotices(partitions, stragglers, medianSeconds) {
  const formatRatio = (partition) => `${(partition.busy_seconds / medianSeconds).toFixed(1)}× the median`;
  const formatCause = (partition) =>
    partition.straggler_cause === "network"
      ? `slow network, round trip ${formatDuration(partition.round_trip_seconds)}`
      : `slow computation, ${formatRatio(partition)}`;
  const formatAge = (partition) => `for ${formatDuration(partition.report_age_seconds)}`;
  const unresponsive = partitions.filter((partition) => partition.is_unresponsive);
  const slow = sortBySlowness(partitions.filter((partition) => getCondition(partition) === "slow"));
  // The straggler detector has no current timings unless the job is stepping.
  const isClear =
    displayedProgress.state === "running" && unresponsive.length + stragglers.length + slow.length === 0;
  updateChildren(
    getElement("stragglers"),
    createNotice("Unresponsive (amber)", unresponsive, formatAge),
    createNotice("Straggler (red ring)", stragglers, formatCause),
    createNotice("Slow in the last seconds", slow, formatRatio),
    createNote([
      isClear ? "No straggler detected. " : "",
      `Partition count: ${formatCount(partitions.length)}.`,
    ]),
  );
}

function formatPartition(partition) {
  return [
    `${chosenIndex === null ? "Slowest" : "Selected"}: ${formatIdentity(partition)}`,
    `step ${formatCount(partition.step)}`,
    `busy ${formatDuration(partition.busy_seconds)}`,
    `waiting ${formatDuration(partition.wait_seconds)}`,
    `staleness ${partition.max_staleness}`,
    `work share ${formatPercent(partition.work_share)}`,
  ].join(" · ");
}

function getSelectedIndex() {
  const { partitions } = displayedProgress;
  return Math.min(chosenIndex ?? sortBySlowness(partitions)[0].partition, partitions.length - 1);
}

export function resetPartitionSelection() {
  chosenIndex = null;
}

export function renderPartitions(progress) {
  displayedProgress = progress;
  const medianSeconds = computeMedianBusySeconds(progress.partitions);
  const partitions = progress.partitions.map((partition) => ({
    ...partition,
    is_slow: progress.state === "running" && isSlow(partition, medianSeconds),
  }));
  getElement("partitions").hidden =
    partitions.length === 0 || (hasJobEnded(progress) && !partitions.some(hasTimings));
  if (getElement("partitions").hidden) return;
  const stragglers = sortBySlowness(partitions.filter((partition) => partition.straggler));
  const stragglerIndexes = stragglers.map(({ partition }) => partition);
  const selectedIndex = getSelectedIndex();
  renderNotices(partitions, stragglers, medianSeconds);
  updateChildren(
    getElement("heat-maps"),
    listHeatMaps(progress, medianSeconds).map((heatMap) =>
      createHeatMap(heatMap, stragglerIndexes, selectedIndex),
    ),
  );
  updateChildren(getElement("selected-partition"), formatPartition(partitions[selectedIndex]));
  // Healthy partitions keep their order, so that their rows do not move at each refresh.
  const isHealthy = (partition) => getCondition(partition) === "normal";
  table.renderItems(PARTITION_COLUMNS, [
    ...sortBySlowness(partitions.filter((partition) => !isHealthy(partition))),
    ...partitions.filter(isHealthy),
  ]);
}

function selectPartition(index) {
  if (index < 0 || index >= displayedProgress.partitions.length) return;
  chosenIndex = index;
  renderPartitions(displayedProgress);
  // Screen readers announce a new selection, but not each refresh of its figures.
  updateChildren(getElement("selection-announcement"), getElement("selected-partition").textContent);
}

getElement("heat-maps").addEventListener("click", ({ target }) => {
  if (target.dataset.partition) selectPartition(Number(target.dataset.partition));
});
getElement("heat-maps").addEventListener("keydown", (event) => {
  const columnCount = computeColumnCount(displayedProgress.partitions.length);
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  if (offset === undefined || event.altKey || event.metaKey) return;
  event.preventDefault();
  selectPartition(getSelectedIndex() + offset);
});

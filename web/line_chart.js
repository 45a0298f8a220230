// Draws metrics of jobs' histories against the step.
import { createNote } from "./components.js";
import { createElement, createSvgElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

const HEIGHT = 170;
const MARGIN = { left: 54, right: 18, top: 16, bottom: 20 };

const isFreshStep = (point) => point.exchange_mode === "fresh";

// Maps [minimum, maximum] to [start, end]. The ticks are multiples of 1, 2 or 5 times a power of ten.
function createScale(minimum, maximum, start, end, minimumInterval = 0) {
  const roughInterval = (maximum - minimum) / 5;
  const power = 10 ** Math.floor(Math.log10(roughInterval));
  const factor = [1, 2, 5, 10].find((candidate) => candidate * power >= roughInterval);
  const interval = Math.max(factor * power, minimumInterval);
  const firstIndex = Math.ceil(minimum / interval);
  const tickCount = Math.floor(maximum / interval) - firstIndex + 1;
  return {
    ticks: Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * interval),
    mapValue: (value) => start + ((value - minimum) / (maximum - minimum)) * (end - start),
  };
}

function createValueScale(values) {
  const minimum = Math.min(...values);
  const maximum = Math.max(...values);
  const padding = Math.max((maximum - minimum) * 0.05, Math.abs(maximum) * 0.005) || 1;
  const lowerBound = minimum < 0 ? minimum - padding : Math.max(minimum - padding, 0);
  return createScale(lowerBound, maximum + padding, HEIGHT - MARGIN.bottom, MARGIN.top);
}

function createAxes(xScale, yScale, width, formatValue) {
  const valueTicks = yScale.ticks.flatMap((value) => {
    const y = yScale.mapValue(value);
    return [
      createSvgElement("line", {
        class: "grid-line",
        x1: MARGIN.left,
        x2: width - MARGIN.right,
        y1: y,
        y2: y,
      }),
      createSvgElement("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, formatValue(value)),
    ];
  });
  const formatStep = (step) => step.toLocaleString("en-US", { notation: "compact" });
  const stepTicks = xScale.ticks.map((step) =>
    createSvgElement(
      "text",
      { x: xScale.mapValue(step), y: HEIGHT - 4, "text-anchor": "middle" },
      formatStep(step),
    ),
  );
  return [...valueTicks, ...stepTicks];
}

// The history is a sample, so a point stands for the steps since the previous point.
function createFreshBands(history, xScale) {
  const outlines = history.map((point, index) => {
    if (!isFreshStep(point)) return "";
    const start = xScale.mapValue(history[index - 1]?.step ?? point.step - 1);
    return `M${start},${MARGIN.top}H${xScale.mapValue(point.step)}V${HEIGHT - MARGIN.bottom}H${start}Z`;
  });
  return createSvgElement("path", { class: "fresh-steps", d: outlines.join("") });
}

function createSavedStepMarker(savedStep, xScale) {
  if (!savedStep) return [];
  const x = xScale.mapValue(savedStep);
  return [
    createSvgElement("line", {
      class: "saved-step",
      x1: x,
      x2: x,
      y1: MARGIN.top - 2,
      y2: HEIGHT - MARGIN.bottom,
    }),
    createSvgElement("text", { x, y: MARGIN.top - 5, "text-anchor": "middle" }, "saved"),
  ];
}

function createCurve({ className, points }, xScale, yScale) {
  const coordinates = points.map(({ step, value }) => `${xScale.mapValue(step)},${yScale.mapValue(value)}`);
  // The repeated first point makes a curve of one point visible.
  return createSvgElement("path", {
    class: `curve ${className}`,
    d: `M${coordinates[0]}L${coordinates.join(" ")}`,
  });
}

function createLegend(seriesList, formatValue, history) {
  const entries = seriesList.map(({ className, label, points }) =>
    createElement("span", { class: className }, `${label} ${formatValue(points.at(-1).value)}`),
  );
  if (history.some(isFreshStep)) entries.push(createElement("span", { class: "fresh-steps" }, "fresh steps"));
  return createElement("div", { class: "legend" }, entries);
}

function extractSeries({ label, history, key }, index) {
  const points = history.filter((point) => Number.isFinite(point[key]));
  return {
    className: `series-${index}`,
    label,
    points: points.map((point) => ({ step: point.step, value: point[key] })),
  };
}

// Each of `sources` has a label, a history and the key of a metric. The chart of one
// job also marks the fresh steps of its `history` and its `savedStep`. A source's `hasValues` says that values
// exist, whether or not its history has them.
export function renderLineChart(container, title, formatValue, sources, options = {}) {
  const { history = [], savedStep } = options;
  const heading = createElement("h2", {}, `${title[0].toUpperCase()}${title.slice(1)} by step`);
  const seriesList = sources.map(extractSeries).filter(({ points }) => points.length);
  const missingLabels = sources
    .filter((source, index) => source.hasValues && extractSeries(source, index).points.length === 0)
    .map(({ label }) => label.replace(/:$/, ""));
  const note = missingLabels.length
    ? createNote(`Not loaded from the workers that store them: the values of ${missingLabels.join(", ")}.`)
    : null;
  if (seriesList.length === 0) {
    updateChildren(container, heading, note ?? createNote("No values yet."));
    return;
  }
  const width = container.firstElementChild?.clientWidth || container.clientWidth;
  const lastPoints = [history.at(-1), ...seriesList.map(({ points }) => points.at(-1))];
  const lastStep = Math.max(...lastPoints.map((point) => point?.step ?? 0), savedStep ?? 0, 1);
  const xScale = createScale(0, lastStep, MARGIN.left, width - MARGIN.right, 1);
  const yScale = createValueScale(seriesList.flatMap(({ points }) => points.map(({ value }) => value)));
  const chart = createSvgElement(
    "svg",
    {
      class: "chart",
      viewBox: `0 0 ${width} ${HEIGHT}`,
      role: "img",
      "aria-label": `${title} to step ${formatCount(lastStep)}`,
    },
    createFreshBands(history, xScale),
    createAxes(xScale, yScale, width, formatValue),
    createSavedStepMarker(savedStep, xScale),
    seriesList.map((series) => createCurve(series, xScale, yScale)),
  );
  updateChildren(container, heading, createLegend(seriesList, formatValue, history), chart, note);
}

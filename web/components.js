// Fragments that the cluster view and the job view share.
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const MAX_ROW_COUNT = 100;

export const hasJobEnded = (job) => ["succeeded", "failed", "cancelled"].includes(job.state);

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

// `columns` maps a heading to the function that returns an item's cell contents.
export function createTable(columns, items) {
  if (items.length === 0) return [createNote("None.")];
  const headings = Object.keys(columns);
  const createRow = (item) =>
    createElement(
      "tr",
      {},
      headings.map((key) => createElement("td", { "data-label": key }, columns[key](item))),
    );
  const headingRow = createElement(
    "tr",
    {},
    headings.map((key) => createElement("th", { scope: "col" }, key)),
  );
  return [
    createElement(
      "table",
      {},
      createElement("thead", {}, headingRow),
      createElement("tbody", {}, items.slice(0, MAX_ROW_COUNT).map(createRow)),
    ),
    items.length > MAX_ROW_COUNT
      ? createNote(
          `The first ${MAX_ROW_COUNT} of ${formatCount(items.length)}. Use the filter to find the others.`,
        )
      : null,
  ];
}

// A table whose headings sort it.
import { createNote } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

const ROWS_PER_PAGE = 100;

const collator = new Intl.Collator("en", { numeric: true });

// Arrays compare by their first differing element.
export function compareValues(first, second) {
  if (Array.isArray(first)) {
    return first.map((value, index) => compareValues(value, second[index])).find(Boolean) ?? 0;
  }
  return typeof first === "string" ? collator.compare(first, second) : first - second || 0;
}

export class Table {
  #element;
  #columns = {};
  #items = [];
  #sortHeading = null;
  #direction = 1;
  #rowCount = ROWS_PER_PAGE;

  constructor(elementId) {
    this.#element = getElement(elementId);
    this.#element.addEventListener("click", ({ target }) => {
      if (target.dataset.sort) {
        this.#direction = target.dataset.sort === this.#sortHeading ? -this.#direction : 1;
        this.#sortHeading = target.dataset.sort;
      } else if ("more" in target.dataset) {
        this.#rowCount += ROWS_PER_PAGE;
      } else {
        return;
      }
      this.renderItems(this.#columns, this.#items);
    });
  }

  // `columns` maps a heading to {getValue, createCell}: an item's sort key and, if that is not shown
  // as it is, its cell contents. `items` are in the default order, or undefined while they load.
  renderItems(columns, items, emptyText = "None.") {
    this.#columns = columns;
    this.#items = items;
    if (!items?.length) {
      updateChildren(this.#element, createNote(items ? emptyText : "Loading…"));
      return;
    }
    const headings = Object.keys(columns).map((heading) => this.#createHeading(heading));
    const rows = this.#sortItems()
      .slice(0, this.#rowCount)
      .map((item) => this.#createRow(item));
    const table = createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, headings)),
      createElement("tbody", {}, rows),
    );
    const moreButton = createElement("button", { type: "button", "data-more": "" }, "Show more");
    const note = createNote([`The first ${rows.length} of ${formatCount(items.length)}. `, moreButton]);
    updateChildren(this.#element, table, rows.length < items.length ? note : null);
  }

  // Items without a value are last in either direction.
  #sortItems() {
    const getValue = this.#columns[this.#sortHeading]?.getValue;
    if (!getValue) return this.#items;
    const hasValue = (item) => (getValue(item) ?? null) !== null;
    const compareItems = (first, second) =>
      this.#direction * compareValues(getValue(first), getValue(second));
    return [
      ...this.#items.filter(hasValue).sort(compareItems),
      ...this.#items.filter((item) => !hasValue(item)),
    ];
  }

  #createHeading(heading) {
    const order = this.#direction > 0 ? "ascending" : "descending";
    return createElement(
      "th",
      { scope: "col", "aria-sort": heading === this.#sortHeading ? order : "none" },
      createElement("button", { type: "button", "data-sort": heading }, heading),
    );
  }

  #createRow(item) {
    const cells = Object.entries(this.#columns).map(([heading, { getValue, createCell }]) =>
      createElement("td", { "data-label": heading }, (createCell ?? getValue)(item) ?? ""),
    );
    return createElement("tr", {}, cells);
  }
}

// A column that shows `key` of each item.
export const createColumn = (key, formatValue = (value) => value) => ({
  getValue: (item) => item[key],
  createCell: (item) => formatValue(item[key]),
});

export const MACHINE_COLUMN = {
  getValue: (item) => item.machine,
  createCell: (item) => [item.machine, createNote(item.rack ? `rack ${item.rack}` : "")],
};

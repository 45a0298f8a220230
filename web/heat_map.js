// Draws one value of each partition as a grid of cells, in row-major order.
import { createElement, createSvgElement } from "./dom.js";

const LEVEL_COUNT = 7;
const CELL_SIZE = 0.92;

// 1,000 partitions give 40 columns and 25 rows.
export const computeColumnCount = (partitionCount) => Math.max(8, Math.ceil(Math.sqrt(partitionCount * 1.6)));

function getCellClass(share) {
  if (share === null) return "unreported";
  return `level-${Math.round(Math.min(Math.max(share, 0), 1) * (LEVEL_COUNT - 1))}`;
}

function createScaleLegend([lowLabel, highLabel]) {
  const swatches = Array.from({ length: LEVEL_COUNT }, (_, level) =>
    createElement("i", { class: `level-${level}` }),
  );
  const labels = [lowLabel, highLabel].map((label) => createElement("span", {}, label));
  return createElement("div", { class: "legend scale" }, labels[0], swatches, labels[1]);
}

// `shares` has a value from 0 to 1 for each partition, or null if it has no recent report.
export function createHeatMap({ title, scaleLabels, shares }, stragglerIndexes, selectedIndex) {
  const columnCount = computeColumnCount(shares.length);
  const getBounds = (index) => ({
    x: index % columnCount,
    y: Math.floor(index / columnCount),
    width: CELL_SIZE,
    height: CELL_SIZE,
  });
  const cells = shares.map((share, index) =>
    createSvgElement("rect", { ...getBounds(index), class: getCellClass(share), "data-partition": index }),
  );
  // A ring keeps its size on the screen as the cells shrink.
  const rings = stragglerIndexes.flatMap((index) => {
    const { x, y } = getBounds(index);
    const circle = { cx: x + CELL_SIZE / 2, cy: y + CELL_SIZE / 2, r: columnCount / 26 };
    return ["outline", "straggler"].map((name) =>
      createSvgElement("circle", { ...circle, class: `marker ${name}` }),
    );
  });
  const viewBox = `0 0 ${columnCount} ${Math.ceil(shares.length / columnCount)}`;
  const grid = createSvgElement(
    "svg",
    { class: "heat-map", viewBox, role: "img", "aria-label": title },
    cells,
    createSvgElement("rect", { ...getBounds(selectedIndex), class: "marker selection" }),
    rings,
  );
  return createElement("figure", {}, createElement("h3", {}, title), grid, createScaleLegend(scaleLabels));
}

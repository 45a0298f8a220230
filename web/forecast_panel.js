// A forecasting job's errors beside those of repeating the last reading.
import { createNote } from "./components.js";
import { getElement, updateChildren } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { Table, createColumn } from "./table.js";

const COLUMNS = {
  Forecasts: createColumn("label"),
  MAE: createColumn("mae", formatNumber),
  "Last-value MAE": createColumn("last_value_mae", formatNumber),
  RMSE: createColumn("rmse", formatNumber),
  "Last-value RMSE": createColumn("last_value_rmse", formatNumber),
  MAPE: createColumn("mape", formatPercent),
  "Last-value MAPE": createColumn("last_value_mape", formatPercent),
};

const table = new Table("forecast-errors");

function createRow(metrics, label, split, suffix = "") {
  const entries = ["", "last_value_"].flatMap((prefix) =>
    ["mae", "rmse", "mape"].map((name) => [prefix + name, metrics[`${prefix}${split}_${name}${suffix}`]]),
  );
  return { label, ...Object.fromEntries(entries) };
}

export function renderForecastErrors(metrics) {
  const steps = Object.keys(metrics)
    .map((key) => Number(key.match(/^test_mae_at_(\d+)$/)?.[1]))
    .filter(Boolean)
    .sort((first, second) => first - second);
  const rows = [
    createRow(metrics, "validation", "validation"),
    createRow(metrics, "test", "test"),
    ...steps.map((step) => createRow(metrics, `test, step ${step} ahead`, "test", `_at_${step}`)),
  ].filter((row) => row.last_value_mae !== undefined);
  getElement("forecast").hidden = rows.length === 0;
  table.renderItems(COLUMNS, rows);
  updateChildren(
    getElement("forecast-legend"),
    createNote(
      steps.length > 0
        ? "The steps are those of the job's result. summary.json has every step of the horizon."
        : "The errors of each step of the horizon follow when the job has finished.",
    ),
  );
}

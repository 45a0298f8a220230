// Several jobs side by side: the settings in which they differ, their results and their curves.
import { createElement, getElement } from "./dom.js";
import { formatNumber } from "./format.js";
import { JOB_COLUMNS, formatSetting, getJobName } from "./job_columns.js";
import { renderLineChart } from "./line_chart.js";
import { getCurveSource, getJobMetric } from "./metrics.js";
import { Table } from "./table.js";

// charts.css has this many colors.
export const MAX_COMPARED_COUNT = 8;

const table = new Table("compared-jobs");

function formatLabel(job, settingNames) {
  const settings = settingNames.slice(0, 2).map((name) => `${name} ${formatSetting(job, name)}`);
  return settings.length > 0 ? `${getJobName(job)} (${settings.join(", ")})` : getJobName(job);
}

function createSettingCell(job, name) {
  const text = formatSetting(job, name);
  return typeof job.settings[name] === "number" ? createElement("span", { class: "number" }, text) : text;
}

function renderData(data) {
  const names = data.list?.differing_settings ?? [];
  const { Job, ...otherColumns } = JOB_COLUMNS;
  const settingColumns = names.map((name) => [
    name,
    { getValue: (job) => job.settings[name], createCell: (job) => createSettingCell(job, name) },
  ]);
  table.renderItems({ Job, ...Object.fromEntries(settingColumns), ...otherColumns }, data.list?.jobs);

  const jobs = data.list?.jobs ?? [];
  const listSeries = (key) =>
    jobs.map((job) => ({
      label: `${formatLabel(job, names)}:`,
      ...getCurveSource(job, data[job.job_id]?.history ?? [], key),
    }));
  renderLineChart(getElement("compared-losses"), "Training loss", formatNumber, listSeries("loss"));
  const metrics = new Map(jobs.map(getJobMetric).map((metric) => [metric.key, metric]));
  const charts = getElement("compared-metrics");
  while (charts.childElementCount > metrics.size) charts.lastElementChild.remove();
  [...metrics.values()].forEach(({ key, label, formatValue }, index) => {
    const container = charts.children[index] ?? charts.appendChild(createElement("div"));
    renderLineChart(container, `Validation ${label}`, formatValue, listSeries(key));
  });
}

export function createComparisonView(allJobIds) {
  const jobIds = allJobIds.slice(0, MAX_COMPARED_COUNT);
  const resources = { list: { path: `/v1/jobs?job_ids=${jobIds.join(",")}`, intervalSeconds: 2 } };
  for (const jobId of jobIds) resources[jobId] = { path: `/v1/jobs/${jobId}/history`, intervalSeconds: 5 };
  return { elementId: "comparison-view", resources, renderData };
}

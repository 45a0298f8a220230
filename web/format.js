// Formats values for display. A missing value (null or undefined) becomes a dash.

const makeFormatter = (formatValue) => (value) => (Number.isFinite(value) ? formatValue(value) : "–");

const timeFormat = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
});

export const formatCount = makeFormatter((count) => count.toLocaleString("en-US"));

export const formatNumber = makeFormatter((value) => String(Number(value.toPrecision(4))));

export const formatPercent = makeFormatter((share) => `${(share * 100).toFixed(1)}%`);

export const formatByteCount = makeFormatter((byteCount) => `${(byteCount / 2 ** 30).toFixed(1)} GiB`);

export const formatTime = makeFormatter((unixSeconds) => timeFormat.format(unixSeconds * 1000));

export const formatDuration = makeFormatter((seconds) => {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
});

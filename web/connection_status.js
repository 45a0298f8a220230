// Shows the age of the displayed data, and a warning while it is out of date.
import { getFallbackUrl } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

const MAX_REPLY_SECONDS = 1.5;

function formatWarning({ requestTime, hasReply }, pendingSeconds, error) {
  if (error?.status === 404) return `Not found: ${error.message}`;
  if (!error && pendingSeconds <= MAX_REPLY_SECONDS) return "";
  const summary = hasReply ? `This data is out of date (from ${formatTime(requestTime)})` : "Data is missing";
  return `${summary}: ${error?.message ?? "waiting for a reply"}. Retrying.`;
}

function createFallbackNotice(url) {
  const link = createElement("a", { href: `${url}/${location.hash}` }, url);
  return ["Another coordinator supplies this data. If this page does not reload, open ", link];
}

// `poller` is null while no user is signed in.
export function renderConnectionStatus(poller) {
  const fallbackUrl = getFallbackUrl();
  updateChildren(getElement("fallback-address"), fallbackUrl && createFallbackNotice(fallbackUrl));
  if (!poller) {
    updateChildren(getElement("connection-warning"));
    return;
  }
  const status = poller.getOldestStatus();
  const ageSeconds = Date.now() / 1000 - status.requestTime;
  const warning = formatWarning(status, Date.now() / 1000 - poller.getOldestPendingTime(), poller.getError());
  const age = warning ? `Updated ${formatDuration(ageSeconds)} ago` : "Live";
  updateChildren(getElement("data-age"), status.hasReply ? age : "Loading");
  updateChildren(getElement("connection-warning"), warning);
}

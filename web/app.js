// The entry point: signing in and out, and the choice of a view from the URL fragment.
import { setCoordinatorUrls } from "./api.js";
import { closeCancelDialog } from "./cancel_dialog.js";
import { createClusterView, resetClusterView } from "./cluster_view.js";
import { createComparisonView } from "./comparison_view.js";
import { renderConnectionStatus } from "./connection_status.js";
import { getElement, updateChildren } from "./dom.js";
import { createJobView } from "./job_view.js";
import { Poller } from "./poller.js";
import { followOtherTabs, getToken, setToken } from "./token.js";

const COMMON_RESOURCES = {
  coordinatorUrls: { path: "/web/coordinators.json", intervalSeconds: 3600, isOptional: true },
  user: { path: "/v1/user", intervalSeconds: 60, isOptional: true },
  workers: { path: "/v1/workers", intervalSeconds: 60, isOptional: true },
};

// A view has `elementId`, `resources` for the poller, and `renderData(data)`, which accepts missing replies.
let view = null;
let poller = null;

function renderPage() {
  renderConnectionStatus(poller);
  if (!poller) return;
  const { user, workers } = poller.data;
  if (user) updateChildren(getElement("user-name"), user.name);
  if (workers) getElement("simulation").hidden = !workers.is_simulated;
  view.renderData(poller.data);
}

function handleUpdate(error) {
  if (error?.status === 401) {
    signOut(`The token was refused: ${error.message}`);
    return;
  }
  setCoordinatorUrls(poller.data.coordinatorUrls ?? []);
  renderPage();
}

function createView() {
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  const comparedIds = location.hash.match(/^#\/compare\/(job-\w+(,job-\w+)*)$/)?.[1];
  if (comparedIds) return createComparisonView(comparedIds.split(","));
  return jobId ? createJobView(jobId) : createClusterView();
}

function showView() {
  poller?.stopPolling();
  closeCancelDialog();
  view = getToken() ? createView() : null;
  if (!view) resetClusterView();
  poller = view && new Poller({ ...COMMON_RESOURCES, ...view.resources }, handleUpdate);
  const visibleId = view?.elementId ?? "sign-in-view";
  for (const element of document.querySelectorAll("[id$=-view]")) element.hidden = element.id !== visibleId;
  getElement("session").hidden = !view;
  document.title = "Halograph";
  renderPage();
  getElement(visibleId)
    .querySelector(view ? "h1" : "input")
    .focus();
}

function signOut(message) {
  setToken(null);
  updateChildren(getElement("user-name"));
  updateChildren(getElement("sign-in-error"), message);
  showView();
}

getElement("sign-in-view").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  showView();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("filter").addEventListener("input", renderPage);
window.addEventListener("resize", renderPage);
window.addEventListener("hashchange", showView);
setInterval(() => renderConnectionStatus(poller), 500);
followOtherTabs(showView);
showView();

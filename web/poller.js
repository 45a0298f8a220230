// Keeps a view's API resources up to date. Each has its own loop, so a slow one delays no other.
import { sendRequest } from "./api.js";

// Short, because a paused coordinator never answers. It doubles after each failure, for slow links.
const FIRST_TIMEOUT_SECONDS = 3;
const MAX_TIMEOUT_SECONDS = 24;

export class Poller {
  // The latest reply by resource name. A failed request leaves the previous one.
  data = {};
  #statuses = [];
  #isStopped = false;

  // `resources` maps a name to {path, intervalSeconds, isOptional}; the path may change or be null. The age
  // of an optional resource is not reported. `handleUpdate` gets the ApiError of a failed request, or null.
  constructor(resources, handleUpdate) {
    for (const [name, resource] of Object.entries(resources))
      this.#pollResource(name, resource, handleUpdate);
  }

  stopPolling() {
    this.#isStopped = true;
  }

  // {requestTime, hasReply, error} of the resource that was refreshed longest ago. Times are Unix seconds.
  getOldestStatus() {
    return this.#statuses.reduce((oldest, status) =>
      status.requestTime < oldest.requestTime ? status : oldest,
    );
  }

  // Since when a request has been waiting for its reply, or Infinity.
  getOldestPendingTime() {
    return Math.min(...this.#statuses.map((status) => status.pendingTime));
  }

  getError() {
    return this.#statuses.find((status) => status.error)?.error ?? null;
  }

  async #pollResource(name, resource, handleUpdate) {
    const status = { requestTime: Date.now() / 1000, hasReply: false, error: null };
    if (!resource.isOptional) this.#statuses.push(status);
    let timeoutSeconds = FIRST_TIMEOUT_SECONDS;
    while (!this.#isStopped) {
      const requestTime = Date.now() / 1000;
      status.pendingTime = requestTime;
      try {
        const path = resource.path;
        this.data[name] = path && (await sendRequest("GET", path, { timeoutSeconds }));
        Object.assign(status, { requestTime, hasReply: true, error: null });
        timeoutSeconds = Math.max(FIRST_TIMEOUT_SECONDS, Math.ceil(2 * (Date.now() / 1000 - requestTime)));
      } catch (error) {
        status.error = error;
        if (error.status === 0) timeoutSeconds = Math.min(2 * timeoutSeconds, MAX_TIMEOUT_SECONDS);
      }
      status.pendingTime = Infinity;
      if (this.#isStopped) return;
      // As a separate task, an exception in the view does not end this loop.
      queueMicrotask(() => handleUpdate(status.error));
      await new Promise((resolve) =>
        setTimeout(resolve, 1000 * (status.error ? 1 : resource.intervalSeconds)),
      );
      // A hidden tab gets no animation frames, and so puts no load on the leader.
      await new Promise(requestAnimationFrame);
    }
  }
}

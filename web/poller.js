// Keeps a view's API resources up to date. Each has its own loop, so a slow one delays no other.
import { sendRequest } from "./api.js";

export class Poller {
  // The latest reply by resource name. A failed request leaves the previous one.
  data = {};
  #statuses = [];
  #isStopped = false;

  // `resources` maps a name to {path, intervalSeconds, isOptional}. The age of an optional resource is not
  // reported. `handleUpdate` gets the ApiError of a failed request, or null.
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

  getError() {
    return this.#statuses.find((status) => status.error)?.error ?? null;
  }

  async #pollResource(name, { path, intervalSeconds, isOptional }, handleUpdate) {
    const status = { requestTime: Date.now() / 1000, hasReply: false, error: null };
    if (!isOptional) this.#statuses.push(status);
    while (!this.#isStopped) {
      const requestTime = Date.now() / 1000;
      try {
        this.data[name] = await sendRequest("GET", path);
        Object.assign(status, { requestTime, hasReply: true, error: null });
      } catch (error) {
        status.error = error;
      }
      if (this.#isStopped) return;
      // As a separate task, an exception in the view does not end this loop.
      queueMicrotask(() => handleUpdate(status.error));
      await new Promise((resolve) => setTimeout(resolve, 1000 * (status.error ? 1 : intervalSeconds)));
      // A hidden tab gets no animation frames, and so puts no load on the leader.
      await new Promise(requestAnimationFrame);
    }
  }
}

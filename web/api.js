// The client of the HTTP API: timeouts, and failover between coordinators.
import { getToken } from "./token.js";

// Behind a proxy, the page's URL may have a path prefix.
const OWN_URL = new URL(".", location).href.slice(0, -1);

let urls = [OWN_URL];
let urlIndex = 0;
let isProbePending = false;

export class ApiError extends Error {
  // `status` is 0 if no reply arrived.
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// Behind a tunnel or proxy the coordinators' URLs may name other servers, which must not get the token.
export function setCoordinatorUrls(coordinatorUrls) {
  if (coordinatorUrls.includes(OWN_URL)) urls = [...new Set([OWN_URL, ...coordinatorUrls])];
}

// The coordinator that answers instead of the one that served the page, or null.
export const getFallbackUrl = () => (urlIndex === 0 ? null : urls[urlIndex]);

async function fetchJson(url, method, path, { body, timeoutSeconds }, headers) {
  try {
    const response = await fetch(url + path, {
      method,
      headers: { Authorization: `Bearer ${getToken()}`, ...headers },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(1000 * timeoutSeconds),
    });
    if (!response.headers.get("content-type")?.startsWith("application/json")) {
      throw new Error(`a proxy reports status ${response.status}`);
    }
    return { status: response.status, body: await response.json() };
  } catch (error) {
    return { status: 0, body: { error: `${url} did not answer (${error.message})` } };
  }
}

// No other request waits for this one, because a paused coordinator answers only with a timeout.
async function probeOwnCoordinator() {
  isProbePending = true;
  const { status } = await fetchJson(OWN_URL, "GET", "/v1/user", { timeoutSeconds: 5 }, {});
  if (status === 200) urlIndex = 0;
  isProbePending = false;
}

// Returns the parsed reply, or throws ApiError. `options` has timeoutSeconds and optionally a body.
// Tries each coordinator once, starting with the last that answered. A change takes effect once.
export async function sendRequest(method, path, options) {
  const firstIndex = urlIndex;
  if (firstIndex !== 0 && !isProbePending) probeOwnCoordinator();
  const requestId = crypto.getRandomValues(new Uint32Array(4)).join("-");
  let failure = null;
  for (let attempt = 0; attempt < urls.length; attempt += 1) {
    const index = (firstIndex + attempt) % urls.length;
    const headers = method === "GET" ? {} : { "Halograph-Attempt": `${requestId}/${attempt}` };
    const { status, body } = await fetchJson(urls[index], method, path, options, headers);
    if (status !== 0 && attempt > 0) urlIndex = index;
    if (status === 200) return body;
    // A coordinator's own explanation says more than a connection error.
    if (failure === null || status !== 0) failure = new ApiError(status, body.error);
    if (status !== 0 && status !== 503) break;
  }
  throw failure;
}

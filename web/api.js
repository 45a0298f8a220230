// The client of the HTTP API: the token, timeouts, and failover between coordinators.

const TOKEN_KEY = "halograph-token";
const TIMEOUT_MILLISECONDS = 15_000;

let origins = [location.origin];
let originIndex = 0;

export class ApiError extends Error {
  // `status` is 0 if no reply arrived.
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

// Behind a tunnel or proxy the coordinators' URLs may name other servers, which must not get the token.
export function setCoordinatorUrls(urls) {
  if (urls.includes(location.origin)) origins = [...new Set([location.origin, ...urls])];
}

async function fetchJson(origin, method, path) {
  try {
    const response = await fetch(origin + path, {
      method,
      headers: { Authorization: `Bearer ${getToken()}` },
      signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS),
    });
    return { status: response.status, body: await response.json() };
  } catch (error) {
    return { status: 0, body: { error: `${origin} did not answer (${error.message})` } };
  }
}

// Returns the parsed reply, or throws ApiError. Tries each coordinator once, starting with the last one that
// answered, so the request must be safe to repeat.
export async function sendRequest(method, path) {
  const firstIndex = originIndex;
  let failure = null;
  for (let attempt = 0; attempt < origins.length; attempt += 1) {
    const index = (firstIndex + attempt) % origins.length;
    const { status, body } = await fetchJson(origins[index], method, path);
    if (status !== 0) originIndex = index;
    if (status === 200) return body;
    // A coordinator's own explanation says more than a connection error.
    if (failure === null || status !== 0) failure = new ApiError(status, body.error);
    if (status !== 0 && status !== 503) break;
  }
  throw failure;
}

// Calls the API of the brain that served the page. The token is kept for this tab only.

const TOKEN_KEY = "fleetbrain.token";
const TIMEOUT_MS = 8000;

export class ApiError extends Error {
  /**
   * @param {number} status 0 if there was no response.
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token.trim());
  }
}

/**
 * Keeps the digits of an integer beyond 2^53, for JSON.stringify.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source: string}} [context] Absent in an old browser.
 */
function reviveValue(_key, value, context) {
  if (typeof value !== "number" || Math.abs(value) <= Number.MAX_SAFE_INTEGER) {
    return value;
  }
  return context
    ? /** @type {any} */ (JSON).rawJSON(context.source) : "(a number too long for this browser)";
}

/**
 * @param {string} path Below /v1.
 * @param {Query} parameters Those that are null are omitted.
 * @param {object | null} requestBody With it, the method is POST.
 * @returns {Promise<any>} The response's body, or an ApiError.
 */
export async function fetchJson(path, parameters, requestBody = null) {
  if (path.split("/").some((segment) => [".", ".."].includes(segment))) {
    return new ApiError(400, "A single or double dot is not a valid name."); // A URL drops it.
  }
  const query = new URLSearchParams(Object.entries(parameters)
    .filter(([, value]) => value !== null).map(([name, value]) => [name, String(value)]));
  const token = encodeURIComponent(getToken() || "");
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
  try {
    const response = await fetch(`v1/${path}?${query}`, {
      method: requestBody === null ? "GET" : "POST",
      body: requestBody && JSON.stringify(requestBody),
      headers: {
        Authorization: `Bearer ${token}`,
        ...requestBody && { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join() },
      },
      cache: "no-store",
      signal: controller.signal,
    });
    if (!response.headers.get("Content-Type")?.includes("json")) {
      return new ApiError(response.status, `Status ${response.status} ${response.statusText}.`);
    }
    const body = JSON.parse(await response.text(), reviveValue);
    return response.ok ? body : new ApiError(response.status,
      response.status === 503 ? "No leader of this site's ledger answers." : body.detail);
  } catch (error) {
    return new ApiError(0, "This brain does not answer.");
  } finally {
    clearTimeout(timer);
  }
}

/** @param {...(string | number)} segments The site's name, and the path below it. */
export function makeSitePath(...segments) {
  return `sites/${segments.map(encodeURIComponent).join("/")}`;
}

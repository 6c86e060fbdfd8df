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

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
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
 * @param {string} path Below /v1.
 * @param {Record<string, string | number | null>} parameters Those that are null are omitted.
 * @returns {Promise<any>}
 */
export async function fetchJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters)
    .filter(([, value]) => value !== null).map(([name, value]) => [name, String(value)]));
  const token = encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) || "");
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
  let response;
  let body;
  try {
    response = await fetch(`v1/${path}?${query}`, {
      headers: { Authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: controller.signal,
    });
    body = await response.json();
  } catch (error) {
    throw new ApiError(0, "This brain does not answer. Any other brain serves the same dashboard.");
  } finally {
    clearTimeout(timer);
  }
  if (!response.ok) {
    throw new ApiError(response.status,
      response.status === 503 ? "No leader of this site's ledger answers." : body.detail);
  }
  return body;
}

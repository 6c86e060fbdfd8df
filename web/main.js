// Signs the user in, and refreshes the panels. The work per refresh does not depend on the number
// of arms: the ledger's leader counts them, and the list shows one page.

import { ApiError, fetchJson, hasToken, setToken } from "./api.js";
import { createNote, findElement, updateChildren } from "./dom.js";
import { renderRobot, renderRobots } from "./robot_views.js";
import { getSelected, makeFragment } from "./selection.js";
import {
  renderAccessPoints, renderBrains, renderDoubts, renderFallback, renderLatency, renderLedger,
  renderNotices, renderSiteLink, renderSummary,
} from "./site_views.js";

const REFRESH_INTERVAL_MS = 1000;
const SITE_LIST_INTERVAL_MS = 3000;
const SAMPLE_COUNT = 300;
const ROBOT_PAGE_SIZE = 10;
const DOUBT_PAGE_SIZE = 50;

/** @type {Map<string, SiteStatus | null | undefined>} See renderSiteLink. */
let siteStatuses = new Map();
/** @type {Map<string, string>} The current error of each source. */
const errors = new Map();
// Increases when the selection changes, which ends the earlier polling loops.
let selectionVersion = 0;

/** @param {string} site */
function getSitePath(site) {
  return `sites/${encodeURIComponent(site)}`;
}

/**
 * @param {string} source
 * @param {string | null} message
 */
function setError(source, message) {
  if (message === null) {
    errors.delete(source);
  } else {
    errors.set(source, message);
  }
  findElement("#error").hidden = errors.size === 0;
  findElement("#error").textContent = [...new Set(errors.values())].join(" ");
}

/**
 * Repeats `load` until the selection changes. After a failure the old content is dimmed.
 * @template Value
 * @param {() => Promise<Value>} load
 * @param {Record<string, (value: Value) => Node[]>} renderers By the selector of their panel.
 */
async function pollPanels(load, renderers, intervalMs = REFRESH_INTERVAL_MS) {
  const version = selectionVersion;
  while (version === selectionVersion) {
    if (!document.hidden) {
      const result = await load().catch((error) => {
        if (error instanceof ApiError) {
          return error;
        }
        throw error;
      });
      if (version === selectionVersion) {
        showResult(result, renderers);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/**
 * @template Value
 * @param {Value | ApiError} result
 * @param {Record<string, (value: Value) => Node[]>} renderers
 */
function showResult(result, renderers) {
  if (result instanceof ApiError && result.status === 401) {
    signOut();
    setError("token", "The token is unknown or revoked.");
    return;
  }
  for (const [selector, render] of Object.entries(renderers)) {
    const panel = findElement(selector);
    const isRefused = result instanceof ApiError && [400, 404].includes(result.status);
    const isStale = result instanceof ApiError && !isRefused;
    panel.classList.toggle("is-stale", isStale);
    setError(selector, isStale ? result.message : null);
    if (!isStale) {
      updateChildren(panel,
        result instanceof ApiError ? [createNote(result.message)] : render(result));
    }
  }
}

function renderSiteLinks() {
  return [...siteStatuses].map(([site, status]) =>
    renderSiteLink(site, status, site === getSelected("site")));
}

/** @type {Set<string>} Sites whose status is being read; a slow one does not delay the others. */
const pendingSites = new Set();

async function loadSites() {
  /** @type {{sites: {name: string}[]}} */
  const { sites } = await fetchJson("sites");
  siteStatuses = new Map(sites.map(({ name }) => [name, siteStatuses.get(name)]));
  if (getSelected("site") === null && sites.length > 0) {
    location.replace(makeFragment({ site: sites[0].name }));
  }
  for (const { name } of sites.filter((site) => !pendingSites.has(site.name))) {
    pendingSites.add(name);
    fetchJson(`${getSitePath(name)}/status`).catch(() => null).then((status) => {
      pendingSites.delete(name);
      if (siteStatuses.has(name)) {
        siteStatuses.set(name, status);
        updateChildren(findElement("#sites"), renderSiteLinks());
      }
    });
  }
}

/** @param {string} path Of the selected site. */
function pollSite(path) {
  pollPanels(() => fetchJson(`${path}/status`, { history: SAMPLE_COUNT }), {
    "#notices": renderNotices,
    "#summary": renderSummary,
    "#fallback": renderFallback,
    "#latency": renderLatency,
    "#brains": renderBrains,
    "#access-points": renderAccessPoints,
  });
  pollPanels(() => fetchJson(`${path}/ledger`), { "#ledger": renderLedger });
  pollPanels(() => fetchJson(`${path}/tasks`, { state: "in_doubt", limit: DOUBT_PAGE_SIZE }),
    { "#doubts": renderDoubts });
  pollPanels(() => loadRobotPage(path), { "#robots": renderRobots });
  const robot = getSelected("robot");
  if (robot) {
    pollPanels(() => fetchJson(`${path}/robots/${encodeURIComponent(robot)}`),
      { "#robot": renderRobot });
  } else {
    showResult(null, { "#robot": () => [createNote("Select an arm, or enter its number.")] });
  }
}

/**
 * Skips the empty pages that a filter leaves in a large site.
 * @param {string} path
 */
async function loadRobotPage(path) {
  const filter = {
    mode: getSelected("mode"), access_point: getSelected("access_point"), limit: ROBOT_PAGE_SIZE,
  };
  /** @type {RobotPage} */
  let page = await fetchJson(`${path}/robots`, { ...filter, after: getSelected("after") });
  while (page.robots.length === 0 && page.next !== null) {
    page = await fetchJson(`${path}/robots`, { ...filter, after: page.next });
  }
  return page;
}

/** @type {string | null} */
let shownSite = null;

function showSelection() {
  // A link may carry the token. It is removed before it reaches a bookmark or a screenshot.
  if (getSelected("token") !== null) {
    setToken(getSelected("token"));
    history.replaceState(null, "", makeFragment({ token: null }));
  }
  ++selectionVersion;
  [...errors.keys()].forEach((source) => setError(source, null));
  const site = hasToken() ? getSelected("site") : null;
  if (site !== shownSite) {
    document.querySelectorAll("#notices, #summary, .panel > div")
      .forEach((panel) => panel.replaceChildren());
    shownSite = site;
  }
  findElement("#sign-in").hidden = hasToken();
  findElement("#sign-out").hidden = !hasToken();
  findElement("main").hidden = site === null;
  findInput("#robot-number").value = getSelected("robot") || "";
  updateChildren(findElement("#sites"), renderSiteLinks());
  if (hasToken()) {
    pollPanels(loadSites, { "#sites": renderSiteLinks }, SITE_LIST_INTERVAL_MS);
  }
  if (site !== null) {
    pollSite(getSitePath(site));
  }
}

function signOut() {
  setToken(null);
  siteStatuses.clear();
  showSelection();
}

/** @param {string} selector */
function findInput(selector) {
  return /** @type {HTMLInputElement} */ (findElement(selector));
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(findInput("#token").value);
  findInput("#token").value = "";
  showSelection();
});
findElement("#find-robot").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = makeFragment({ robot: findInput("#robot-number").value });
});
findElement("#summary").addEventListener("click", (event) => {
  if (event.target instanceof HTMLAnchorElement) {
    findElement("#robots").scrollIntoView({ block: "center" });
  }
});
findElement("#sign-out").addEventListener("click", signOut);
window.addEventListener("hashchange", showSelection);
showSelection();

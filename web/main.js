// Signs the user in, and renders the selected page. The work per refresh does not depend on the
// number of arms: the ledger's leader counts them, and a list shows one page.

import { getToken, makeSitePath, setToken } from "./api.js";
import {
  createElement, createNote, findElement, findInput, formatClock, updateChildren,
} from "./dom.js";
import {
  renderConnectionError, renderFleet, renderProblems, renderSiteLinks,
} from "./fleet_views.js";
import { BACKGROUND, FOREGROUND, HEARTBEAT, readResource, startPolling } from "./resources.js";
import { renderRobot, renderRobotFilters, renderRobots } from "./robot_views.js";
import { getSelected, makeFragment } from "./selection.js";
import { readSite, readTimings } from "./site_model.js";
import {
  renderAccessPoints, renderBrains, renderFallback, renderLatency, renderLedger, renderPicks,
  renderQueue, renderSummary,
} from "./site_views.js";
import { clearOutcomes, updateTaskForm } from "./task_form.js";
import { getSelectedState, renderTask, renderTaskFilters, renderTasks } from "./task_views.js";
import {
  renderBusyTime, renderDemand, renderPoolSizes, renderRobotTimings, renderSlowestRobots,
  renderTaskTrace,
} from "./timing_views.js";

const PAGE_SIZE = 10;

const dialog = /** @type {HTMLDialogElement} */ (findElement("dialog"));
let signInError = "";

/**
 * Content that is not current is dimmed, and says when it was read.
 * @template Value
 * @param {Resource<Value>} resource
 * @param {Record<string, (value: Value, readTime: number) => Node[]>} renderers By their panel.
 */
function showPanels({ value, error, isStale, updateTime }, renderers) {
  for (const [selector, render] of Object.entries(renderers)) {
    const nodes =
      value === null ? [createNote(error?.message || "Loading…")] : render(value, updateTime);
    if (isStale && value !== null) {
      nodes.push(createElement("p", { class: "age", "data-key": "age" },
        `Not updated since ${formatClock(updateTime)}.`));
    }
    findElement(selector).classList.toggle("is-stale", isStale && value !== null);
    updateChildren(findElement(selector), nodes);
  }
}

/** @param {Site} site */
function showSite(site) {
  updateChildren(findElement("#notices"), renderProblems(site));
  updateChildren(findElement("#task-filters"), renderTaskFilters());
  updateChildren(findElement("#robot-filters"), renderRobotFilters());
  showPanels(site.status, {
    "#summary": (status) => renderSummary(status, site.today),
    "#picks": renderPicks,
    "#queue": renderQueue,
    "#fallback": renderFallback,
    "#latency": renderLatency,
    "#demand": renderDemand,
    "#busy-time": renderBusyTime,
    "#brains": renderBrains,
    "#access-points": renderAccessPoints,
  });
  showPanels(readTimings(site.name),
    { "#pool-size": renderPoolSizes, "#slowest-robots": renderSlowestRobots });
  showPanels(site.ledger, { "#ledger": renderLedger });
  showPanels(readResource(makeSitePath(site.name, "tasks"), {
    state: getSelectedState(), after: getSelected("task_after"), limit: PAGE_SIZE,
  }, FOREGROUND), { "#tasks": renderTasks });
  showPanels(readResource(makeSitePath(site.name, "robots"), {
    mode: getSelected("mode"), access_point: getSelected("access_point"),
    after: getSelected("after"), limit: PAGE_SIZE,
  }, FOREGROUND), { "#robots": renderRobots });
}

/**
 * Shows the selected task or arm in the dialog.
 * @param {string | null} site
 * @param {string} role
 */
function showDetails(site, role) {
  const taskId = getSelected("task");
  const id = taskId || getSelected("robot");
  if (site === null || !id) {
    updateTaskForm("", null, role);
    dialog.close();
    return;
  }
  const path = makeSitePath(site, taskId ? "tasks" : "robots", id);
  const resource = readResource(path, {}, FOREGROUND);
  updateChildren(findElement("#details-title"), [new Text(`${taskId ? "Task" : "Arm"} ${id}`)]);
  showPanels(resource, {
    "#details": (value, readTime) => taskId ? renderTask(value) : renderRobot(value, readTime),
  });
  const trace = taskId ? readResource(`${path}/trace`, {}, FOREGROUND).value : null;
  updateChildren(findElement("#task-trace"), trace === null ? [] : renderTaskTrace(trace));
  updateChildren(findElement("#robot-timings"), taskId || resource.value === null
    ? [] : renderRobotTimings(resource.value, readTimings(site).value));
  updateTaskForm(path, taskId ? resource.value : null, role);
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** @param {Resource<Access>} access */
function showFleet(access) {
  const selectedName = getSelected("site");
  /** @param {string} name */
  const readCurrentSite = (name) => {
    const site = readSite(name, name === selectedName);
    return access.isStale ? {
      ...site, status: { ...site.status, isStale: true }, ledger: { ...site.ledger, isStale: true },
    } : site;
  };
  /** @type {{name: string}[]} */
  const siteList = readResource("sites", {}, BACKGROUND).value?.sites || [];
  const sites = siteList.map(({ name }) => readCurrentSite(name));
  updateChildren(findElement("#error"), access.isStale ? renderConnectionError(access, sites) : []);
  updateChildren(findElement("#sites"), renderSiteLinks(sites));
  findElement("#fleet").hidden = selectedName !== null;
  findElement("#site").hidden = selectedName === null;
  if (selectedName === null) {
    updateChildren(findElement("#fleet"), renderFleet(sites));
  } else {
    showSite(readCurrentSite(selectedName));
  }
  showDetails(selectedName, access.value?.role || "");
}

/** @returns {Resource<Access>} */
function readAccess() {
  return readResource("access", {}, HEARTBEAT, `access ${getToken()}`);
}

function renderPage() {
  const error = getToken() === null ? null : readAccess().error;
  if (error && [401, 403].includes(error.status)) {
    signInError = `Cannot sign in: ${error.message}.`;
    setToken(null);
  }
  const isSignedIn = getToken() !== null;
  findElement("#sign-in").hidden = isSignedIn;
  for (const selector of ["#sign-out", "#sites", "main"]) {
    findElement(selector).hidden = !isSignedIn;
  }
  if (isSignedIn) {
    signInError = "";
    showFleet(readAccess());
  } else {
    findElement("#error").textContent = signInError;
    dialog.close();
  }
}

const updatePage = startPolling(renderPage);

function applySelection() {
  // A link may carry the token. It is removed before it reaches a bookmark or a screenshot.
  setToken(getSelected("token") ?? getToken());
  const panel = document.getElementById(getSelected("panel") || "")?.closest("section");
  history.replaceState(null, "", makeFragment({ token: null, panel: null }));
  updatePage();
  if (panel) {
    panel.tabIndex = -1;
    panel.focus();
    panel.scrollIntoView();
  }
}

/**
 * @param {string} selector Of a form with one input.
 * @param {(text: string) => void} handleText
 */
function addSubmitHandler(selector, handleText) {
  findElement(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    const input = findInput(`${selector} input`);
    handleText(input.value);
    input.value = "";
    updatePage();
  });
}

function signOut() {
  setToken(null);
  clearOutcomes();
  updatePage();
}

function closeDetails() {
  location.hash = makeFragment({ robot: null, task: null });
}

addSubmitHandler("#sign-in", setToken);
addSubmitHandler("#find-robot", (robot) => location.assign(makeFragment({ robot, task: null })));
addSubmitHandler("#find-task", (task) => location.assign(makeFragment({ task, robot: null })));
findElement("#sign-out").addEventListener("click", signOut);
// Another brain's page cannot remove this page's token, so the token does not stay behind. A URL
// can stay in the browser's history, so only a read token is passed on.
findElement("#error").addEventListener("click", (event) => {
  if (event.target instanceof HTMLAnchorElement) {
    event.preventDefault();
    const token = readAccess().value?.role === "read" ? getToken() : null;
    const url = `${event.target.origin}/${makeFragment({ token })}`;
    signOut();
    location.assign(url);
  }
});
// The Back button can lead here from a sign-out on another brain.
window.addEventListener("pageshow", (event) => event.persisted && signOut());
if (performance.getEntriesByType("navigation").some((entry) =>
  entry instanceof PerformanceNavigationTiming && entry.type === "back_forward")) {
  setToken(null);
}
findElement("#close-details").addEventListener("click", closeDetails);
dialog.addEventListener("cancel", closeDetails);
window.addEventListener("hashchange", applySelection);
applySelection();

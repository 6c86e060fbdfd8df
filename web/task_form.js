// The form that settles a task in doubt or retries a failed one.

import { ApiError, fetchJson } from "./api.js";
import { createElement, findElement, findInput, updateChildren } from "./dom.js";

const form = /** @type {HTMLFormElement} */ (findElement("#task-form"));
/** @typedef {{path: string, attempt: number, action: string}} Target */
/** @type {Target | null} */
let target = null;
let shownPath = "";
/**
 * By the task's path. A saved one stays until its task has been left, and any other until the user
 * dismisses it or submits again.
 * @type {Map<string, {text: string, isSaved: boolean}>}
 */
const outcomes = new Map();
/** @type {Set<string>} The targets, as JSON, that have had a request with an unknown outcome. */
const uncertainTargets = new Set();

/**
 * @param {string} path
 * @param {string} text
 */
function createRefusalNotice(path, text) {
  const [, site, , task] = path.split("/").map(decodeURIComponent);
  return createElement("p", { class: "links", "data-key": path },
    createElement("a", { href: `#${new URLSearchParams({ site, task })}` }, `Task ${task}`),
    createElement("b", { class: "bad" }, text),
    createElement("button", { type: "button", value: path }, "Dismiss"));
}

function showOutcomes() {
  const outcome = outcomes.get(shownPath);
  findElement("#task-result").className = outcome?.isSaved ? "good" : "bad";
  updateChildren(findElement("#task-result"), outcome ? [new Text(outcome.text)] : []);
  updateChildren(findElement("#refusals"), [...outcomes]
    .filter(([path, { isSaved }]) => !isSaved && path !== shownPath)
    .map(([path, { text }]) => createRefusalNotice(path, text)));
}

export function clearOutcomes() {
  outcomes.clear();
  showOutcomes();
}

/**
 * @param {string} path Of the task or the arm that the page shows.
 * @param {Task | null} task The one that the page shows.
 * @param {string} role The token's.
 */
export function updateTaskForm(path, task, role) {
  if (path !== shownPath && outcomes.get(shownPath)?.isSaved) {
    outcomes.delete(shownPath);
  }
  shownPath = path;
  showOutcomes();
  const isInDoubt = task?.state === "in_doubt";
  const action = task && getAction(task);
  const newTarget = task && action ? { path, attempt: task.attempt, action } : null;
  // A choice applies only to the attempt for which the user made it.
  if (JSON.stringify(newTarget) !== JSON.stringify(target)) {
    target = newTarget;
    form.reset();
  }
  const isAllowed = role === "admin" || (role === "submit" && !isInDoubt);
  form.hidden = target === null || !isAllowed;
  findElement("#task-role").hidden = target === null || isAllowed;
  findElement("#task-role").textContent = isInDoubt
    ? "Sign in with an admin token to settle this task."
    : "Sign in with a submit or admin token to retry this task.";
  findInput("#resolutions").hidden = findInput("#resolutions").disabled = !isInDoubt;
  findInput("#task-submit").value = isInDoubt ? "Settle task" : "Retry task";
}

/** @param {Task} task */
function getAction(task) {
  if (task.state === "in_doubt") {
    return "resolve";
  }
  return task.retryable ? "retry" : null;
}

/**
 * Returns null if the request is saved.
 * @param {Target} submittedTarget
 * @param {Task | ApiError} previousTask As read just before the request.
 * @param {Task | ApiError} result
 */
function describeRefusal(submittedTarget, previousTask, result) {
  const { action, attempt } = submittedTarget;
  const key = JSON.stringify(submittedTarget);
  let refusal = "the task has already been retried.";
  if (result instanceof ApiError) {
    if (result.status < 400 || result.status >= 500) {
      uncertainTargets.add(key);
      return `${result.message} The outcome is unknown, and it is safe to submit again.`;
    }
    refusal = result.message;
  } else if (action === "resolve" || (result.state === "queued" && result.attempt === attempt)) {
    return null;
  }
  if (uncertainTargets.has(key)) {
    return `Refused, but your earlier request may have taken effect: ${refusal}`;
  }
  // A browser repeats a request whose connection has closed, and reports only the second response.
  const wasOutdated = !(previousTask instanceof ApiError) &&
    (previousTask.attempt !== attempt || getAction(previousTask) !== action);
  const isInvalid = result instanceof ApiError && result.status <= 403;
  return wasOutdated || isInvalid
    ? `Nothing changed: ${refusal}`
    : `Refused, unless the browser sent the request twice, so check the task: ${refusal}`;
}

/** @param {Event} event */
async function submitTaskForm(event) {
  event.preventDefault();
  const submittedTarget = target;
  if (submittedTarget === null) {
    return;
  }
  const { path, action, attempt } = submittedTarget;
  outcomes.delete(path);
  showOutcomes();
  findInput("#task-submit").disabled = true;
  // The form is reset if the dialog closes during the first request.
  const reason = findInput("#task-reason").value || null;
  const resolution = new FormData(form).get("resolution") || undefined;
  const previousTask = await fetchJson(path, {});
  const result = await fetchJson(`${path}/${action}`, { reason }, { attempt, resolution });
  findInput("#task-submit").disabled = false;
  const refusal = describeRefusal(submittedTarget, previousTask, result);
  outcomes.set(path,
    { text: refusal ?? `Saved, for attempt ${attempt}.`, isSaved: refusal === null });
  showOutcomes();
}

form.addEventListener("submit", submitTaskForm);
findElement("#refusals").addEventListener("click", ({ target: element }) => {
  if (element instanceof HTMLButtonElement) {
    outcomes.delete(element.value);
    showOutcomes();
  }
});

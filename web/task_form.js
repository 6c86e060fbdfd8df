// The form that settles a task in doubt or retries a failed one.

import { ApiError, fetchJson } from "./api.js";
import { findElement, findInput, updateChildren } from "./dom.js";

const form = /** @type {HTMLFormElement} */ (findElement("#task-form"));
/** @typedef {{path: string, attempt: number, action: string}} Target */
/** @type {Target | null} */
let target = null;
let shownPath = "";
/** @type {Map<string, string>} By the task's path. Each stays until its task has been left. */
const messages = new Map();
/** @type {Set<string>} The targets, as JSON, that have had a request with an unknown outcome. */
const uncertainTargets = new Set();

function showMessage() {
  updateChildren(findElement("#task-result"), [new Text(messages.get(shownPath) || "")]);
}

/**
 * @param {string} path Of the task or the arm that the page shows.
 * @param {Task | null} task The one that the page shows.
 * @param {string} role The token's.
 */
export function updateTaskForm(path, task, role) {
  if (path !== shownPath) {
    messages.delete(shownPath);
    shownPath = path;
  }
  showMessage();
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
 * @param {Target} submittedTarget
 * @param {Task | ApiError} previousTask As read just before the request.
 * @param {Task | ApiError} result
 */
function describeResult(submittedTarget, previousTask, result) {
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
    return `Saved, for attempt ${attempt}.`;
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
  messages.delete(path);
  showMessage();
  findInput("#task-submit").disabled = true;
  const previousTask = await fetchJson(path, {});
  const result = await fetchJson(`${path}/${action}`,
    { reason: findInput("#task-reason").value || null },
    { attempt, resolution: new FormData(form).get("resolution") || undefined });
  findInput("#task-submit").disabled = false;
  messages.set(path, describeResult(submittedTarget, previousTask, result));
  showMessage();
}

form.addEventListener("submit", submitTaskForm);

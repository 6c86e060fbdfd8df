// The form that settles a task in doubt or retries a failed one.

import { ApiError, fetchJson, makeSitePath } from "./api.js";
import { findElement, findInput } from "./dom.js";

const form = /** @type {HTMLFormElement} */ (findElement("#task-form"));
/** @type {{path: string, attempt: number, action: string} | null} */
let target = null;

/**
 * @param {string} site
 * @param {Task | null} task The one that the page shows.
 * @param {string} role The token's.
 */
export function updateTaskForm(site, task, role) {
  const isInDoubt = task?.state === "in_doubt";
  const newTarget = task && (isInDoubt || task.retryable) ? {
    path: makeSitePath(site, "tasks", task.id), attempt: task.attempt,
    action: isInDoubt ? "resolve" : "retry",
  } : null;
  // A choice applies only to the attempt for which the user made it.
  if (JSON.stringify(newTarget) !== JSON.stringify(target)) {
    target = newTarget;
    form.reset();
    findElement("#task-result").textContent = "";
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

/** @param {Event} event */
async function submitTaskForm(event) {
  event.preventDefault();
  const submittedTarget = target;
  if (submittedTarget === null) {
    return;
  }
  const { path, action, attempt } = submittedTarget;
  findInput("#task-submit").disabled = true;
  const result = await fetchJson(`${path}/${action}`,
    { reason: findInput("#task-reason").value || null },
    { attempt, resolution: new FormData(form).get("resolution") || undefined });
  findInput("#task-submit").disabled = false;
  let message = "Saved.";
  if (result instanceof ApiError) {
    message = [0, 503].includes(result.status)
      ? `${result.message} The outcome is unknown, and it is safe to submit again.`
      : `Nothing changed: ${result.message}`;
  }
  if (target === submittedTarget || (target === null && result instanceof ApiError)) {
    findElement("#task-result").textContent = message;
  }
}

form.addEventListener("submit", submitTaskForm);
window.addEventListener("hashchange", () => findElement("#task-result").replaceChildren());

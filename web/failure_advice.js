// Finds the probable cause of today's failed tasks.

import { makeSitePath } from "./api.js";
import { formatNames, isToday } from "./dom.js";
import { BACKGROUND, readResource } from "./resources.js";

const MAX_INSPECTED_ROBOT_COUNT = 3;
const UNKNOWN_CAUSE_ADVICE = "Open a task to see why it failed. Correct that, then retry.";
/** @type {Record<string, string>} By Task.failure_reason. */
const REASON_ADVICE = {
  given_back: "Arms gave the tasks back. Read their reasons, correct that, then retry.",
  policy_refused: "The policy refused the tasks. Correct the payload or the policy, then retry.",
  robot_restarted: "Arms restarted during the attempts. Check their programs, then retry.",
  robot_silent: "Arms stopped reporting. Check their power and their Wi-Fi, then retry.",
  control_lost: "Arms lost cloud control. Check their links and their brains, then retry.",
};

/**
 * Returns the distinct values, the most frequent first.
 * @template Value
 * @param {Value[]} values
 */
function sortByFrequency(values) {
  /** @type {(value: Value) => number} */
  const countValue = (value) => values.filter((other) => other === value).length;
  return [...new Set(values)].sort((left, right) => countValue(right) - countValue(left));
}

/**
 * An arm that has picked since has a working gripper. One that has failed more grasps in a row than
 * any one task explains probably has not.
 * @param {string} site
 * @param {Task[]} tasks
 */
function adviseOnFailedGrasps(site, tasks) {
  const robotIdsByTask = tasks.map(({ attempts }) => attempts
    .filter((attempt) => attempt.failure_reason === "grasp_failed")
    .flatMap(({ robot }) => robot ?? []));
  /** @type {(Robot | null)[]} */
  const robots = sortByFrequency(robotIdsByTask.flat()).slice(0, MAX_INSPECTED_ROBOT_COUNT)
    .map((id) => readResource(makeSitePath(site, "robots", id), {}, BACKGROUND).value);
  const suspectIds = robots.flatMap((robot) => robot !== null && robotIdsByTask.every((ids) =>
    robot.failed_grasps > ids.filter((id) => id === robot.id).length) ? robot.id : []);
  if (robots.some((robot) => robot?.failed_grasps === 0)) {
    return "The same arms pick other items. Correct the bin or the payload, then retry.";
  }
  return suspectIds.length > 0
    ? `${formatNames("Arm", suspectIds)}: every recent grasp has failed, on several tasks. ` +
      "Inspect the grippers and the cameras, then retry."
    : "The grasps failed. Inspect the items and the grippers, then retry.";
}

/** @param {string} site */
export function adviseOnFailedTasks(site) {
  /** @type {TaskPage | null} */
  const page = readResource(makeSitePath(site, "tasks"), { state: "failed" }, BACKGROUND).value;
  const tasks = (page?.tasks || []).filter((task) => isToday(task.updated_at));
  /** @type {(task: Task) => string | null} */
  const getReason = (task) => task.retryable ? task.failure_reason : "settled";
  const [reason] = sortByFrequency(tasks.map(getReason));
  if (reason === "settled") {
    return "A task that was settled as failed needs a new id.";
  }
  return reason === "grasp_failed"
    ? adviseOnFailedGrasps(site, tasks.filter((task) => getReason(task) === reason))
    : REASON_ADVICE[reason || ""] || UNKNOWN_CAUSE_ADVICE;
}

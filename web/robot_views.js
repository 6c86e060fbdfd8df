// The list of arms and one arm's timeline. Each function returns the children of its panel.

import {
  createElement, createLabel, createNote, createRow, createTable, createTime, formatClock,
  formatName, formatNumber,
} from "./dom.js";
import { createLink, getSelected } from "./selection.js";
import { LOCAL_MODES } from "./site_views.js";

const MODE_FILTERS =
  [null, "local", "cloud", ...LOCAL_MODES, "disabled", "quarantined", "suspended"];
const EVENT_NAMES = {
  booted: "booted",
  owner_granted: "got a new owner from the ledger",
  standby_adopted: "moved to its standby",
  mode_changed: "",
};

/** @param {Mode} mode */
function createModeLabel(mode) {
  return createLabel(mode, formatName(mode));
}

/**
 * Returns a label with its quarantine and suspension, and with its mode unless they imply it.
 * @param {Robot} robot
 */
function createStateLabel(robot) {
  const states = [robot.quarantined && "quarantined", robot.suspended && "suspended"];
  const isImplied = robot.mode === "cloud" || (robot.quarantined && robot.mode === "refused");
  const text = [...states, !isImplied && formatName(robot.mode)].filter(Boolean).join(", ");
  return states.some(Boolean) ? createLabel("bad", text) : createModeLabel(robot.mode);
}

/** @param {number} delayMs */
function formatDeadline(delayMs) {
  const delay = delayMs < 120000
    ? `${Math.ceil(delayMs / 1000)} s` : `${Math.ceil(delayMs / 60000)} min`;
  return `${formatClock(Date.now() + delayMs)} (in ${delay})`;
}

/**
 * Returns one paragraph for a quarantine and one for a suspension, with its cause and its end.
 * @param {Robot} robot
 */
function createRestrictionNotes(robot) {
  const texts = [];
  if (robot.quarantined) {
    texts.push(`Quarantined until ${formatDeadline(robot.quarantine_ends_in_ms || 0)}, because ` +
      `its input makes the policy fail: ${robot.quarantine_cause}`);
  }
  if (robot.suspended) {
    const delayMs = robot.trial_task_in_ms;
    texts.push(`Suspended until it picks, after ${robot.failed_grasps} failed grasps in a row.` +
      (delayMs === null
        ? "" : ` It may try a task ${delayMs > 0 ? `at ${formatDeadline(delayMs)}` : "now"}.`));
  }
  return texts.map((text) => createElement("p", {}, text));
}

/** @param {Lease | null} lease */
function formatLease(lease) {
  return lease === null ? "none" : `brain ${lease.brain}, epoch ${lease.epoch}`;
}

/** @param {RobotPage} page */
export function renderRobots({ robots, next }) {
  const selectedMode = getSelected("mode");
  const accessPoint = getSelected("access_point");
  const filters = MODE_FILTERS.map((mode) =>
    createLink({ mode, after: null }, formatName(mode || "all"), mode === selectedMode));
  if (accessPoint !== null) {
    filters.push(createLink({ access_point: null, after: null }, `${accessPoint} ×`, true));
  }
  const rows = robots.map((robot) => [
    createLink({ robot: robot.id }, String(robot.id)),
    createElement("span", { title: robot.reason }, createStateLabel(robot),
      ...createRestrictionNotes(robot)),
    robot.access_point,
    formatLease(robot.owner),
    robot.mode === "cloud" && robot.turnaround_ms !== null
      ? `${Math.round(robot.turnaround_ms)} ms` : "",
    robot.task_id || "",
  ]);
  return [
    createRow(filters),
    rows.length > 0
      ? createTable(["Arm", "Mode", "Access point", "Owner", "Latency", "Task"], rows)
      : createNote("No arm matches."),
    createRow([
      ...getSelected("after") === null ? [] : [createLink({ after: null }, "First page")],
      ...next === null ? [] : [createLink({ after: next }, "Next page")],
    ]),
  ];
}

/** @param {Robot} robot */
export function renderRobot(robot) {
  const rows = [...robot.timeline].reverse().map(({ time, event, mode, reason, owner }) => [
    createTime(time),
    mode === null
      ? EVENT_NAMES[event]
      : createElement("span", {}, createModeLabel(mode), " ",
        createElement("small", {}, reason || "")),
    owner === null ? "none" : `brain ${owner.brain}`,
    owner === null ? "" : owner.epoch,
  ]);
  return [
    createElement("p", {}, createElement("b", {}, `Arm ${robot.id} `), createStateLabel(robot),
      robot.reason === null || robot.quarantined ? "" : `: ${robot.reason}`),
    ...createRestrictionNotes(robot),
    createNote(`Owner: ${formatLease(robot.owner)}. Standby: ${formatLease(robot.standby)}. ` +
      `Boot ${formatNumber(robot.boot_count)}. Task: ${robot.task_id || "none"}.`),
    createTable(["Time", "Event", "Owner", "Epoch"], rows),
  ];
}

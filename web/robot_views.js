// The list of arms and one arm's timeline. Each function returns the children of its panel.

import {
  createElement, createFieldList, createLabel, createNote, createRow, createTable, createTime,
  formatClock, formatName, formatNumber,
} from "./dom.js";
import {
  createLink, createPageLinks, createRobotLink, createTaskLink, getSelected,
} from "./selection.js";
import { LOCAL_MODES } from "./site_model.js";

const MODE_FILTERS =
  [null, "local", "cloud", ...LOCAL_MODES, "disabled", "quarantined", "suspended", "paused",
    "needs_help", "taken_over"];
const HELP_TEXTS = { stuck: "stuck", policy_request: "asks for help" };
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
 * Returns a label with what keeps it from work, and with its mode unless they imply it.
 * @param {Robot} robot
 */
function createStateLabel(robot) {
  const states = [robot.quarantined && "quarantined", robot.suspended && "suspended",
    robot.help_reason && HELP_TEXTS[robot.help_reason]];
  const isImplied = robot.mode === "cloud" || (robot.quarantined && robot.mode === "refused");
  const text = [...states, robot.paused && "paused", !isImplied && formatName(robot.mode)]
    .filter(Boolean).join(", ");
  return states.some(Boolean) || robot.paused
    ? createLabel(states.some(Boolean) ? "bad" : "warning", text) : createModeLabel(robot.mode);
}

/**
 * @param {number} delayMs
 * @param {number} readTime When the brain answered.
 */
function formatDeadline(delayMs, readTime) {
  const delay = delayMs < 120000
    ? `${Math.ceil(delayMs / 1000)} s` : `${Math.ceil(delayMs / 60000)} min`;
  return `${formatClock(readTime + delayMs)} (in ${delay})`;
}

/**
 * Returns one paragraph for a quarantine and one for a suspension, with its cause and its end.
 * @param {Robot} robot
 * @param {number} readTime When the brain answered.
 */
function createRestrictionNotes(robot, readTime) {
  const texts = [];
  if (robot.quarantined) {
    const deadline = formatDeadline(robot.quarantine_ends_in_ms || 0, readTime);
    texts.push(`Quarantined until ${deadline}, because ` +
      `its input makes the policy fail: ${robot.quarantine_cause}`);
  }
  if (robot.suspended) {
    const delayMs = robot.trial_task_in_ms;
    texts.push(`Suspended until it picks, after ${robot.failed_grasps} failed grasps in a row.` +
      (delayMs === null ? "" : " It may try a task " +
        `${delayMs > 0 ? `at ${formatDeadline(delayMs, readTime)}` : "now"}.`));
  }
  if (robot.takeover) {
    texts.push(`Taken over by ${robot.takeover.operator || "an operator"} at ` +
      `${formatClock(Date.parse(robot.takeover.started_at))}.`);
  }
  return texts.map((text) => createElement("p", {}, text));
}

/** @param {Robot} robot */
function formatLatency({ mode, turnaround_ms: latency }) {
  return mode === "cloud" && latency !== null ? `${Math.round(latency)} ms` : "";
}

/**
 * Returns null for an arm that reports no network interface.
 * @param {Robot} robot
 */
function createInterfaceLabel({ interface: path }) {
  if (!path) {
    return null;
  }
  const text = [path.name, path.backup && "backup", path.metered && "metered",
    path.unprotected && "no other path"].filter(Boolean).join(", ");
  return createLabel(path.backup || path.unprotected ? "warning" : "good", text);
}

/** @param {Lease | null} lease */
function formatLease(lease) {
  return lease === null ? "none" : `brain ${lease.brain}, epoch ${lease.epoch}`;
}

/** @param {Robot} robot */
function createRobotTasks({ task_id: taskId, doubt_task_id: doubtTaskId }) {
  return createElement("span", {}, createTaskLink(taskId), ...doubtTaskId === null
    ? [taskId === null ? "none" : ""]
    : [" ", createLabel("warning", "in doubt:"), " ", createTaskLink(doubtTaskId)]);
}

export function renderRobotFilters() {
  const selectedMode = getSelected("mode");
  const accessPoint = getSelected("access_point");
  const filters = MODE_FILTERS.map((mode) =>
    createLink({ mode, after: null }, formatName(mode || "all"), mode === selectedMode));
  if (accessPoint !== null) {
    filters.push(
      createLink({ access_point: null, after: null }, `${accessPoint || "unknown"} ×`, true));
  }
  return [createRow(filters)];
}

/**
 * @param {RobotPage} page
 * @param {number} readTime When the brain answered.
 */
export function renderRobots({ robots, next }, readTime) {
  const rows = robots.map((robot) => [
    createRobotLink(robot.id),
    createElement("span", { title: robot.reason }, createStateLabel(robot),
      ...createRestrictionNotes(robot, readTime)),
    createRobotTasks(robot),
    robot.interface
      ? createElement("span", {}, robot.access_point || "unknown", " ",
        createInterfaceLabel(robot) ?? "")
      : robot.access_point || "unknown",
    robot.owner === null ? "none" : String(robot.owner.brain),
    formatLatency(robot),
  ]);
  return [
    rows.length > 0
      ? createTable(["Arm", "Mode", "Task", "Access point", "Brain", "Latency"], rows)
      : createNote("No arm matches."),
    createPageLinks("after", rows.length, next),
  ];
}

/**
 * @param {Robot} robot
 * @param {number} readTime When the brain answered.
 */
export function renderRobot(robot, readTime) {
  const rows = [...robot.timeline].reverse().map((event) => [
    createElement("span", {}, event.start_unknown ? "unknown, before" : "", createTime(event.time)),
    event.mode === null
      ? EVENT_NAMES[event.event]
      : createElement("span", {}, createModeLabel(event.mode), " ",
        createElement("small", {}, event.reason || "")),
    formatLease(event.owner),
  ]);
  const offlineTime = robot.offline_since === null
    ? "unknown: it has not reported to the site's current leader" : createTime(robot.offline_since);
  return [
    createElement("p", {}, createStateLabel(robot),
      robot.reason === null || robot.quarantined ? "" : `: ${robot.reason}`),
    ...createRestrictionNotes(robot, readTime),
    createFieldList([
      ["Offline since", robot.mode === "offline" ? offlineTime : null],
      ["Task", createRobotTasks(robot)],
      ["Access point", robot.access_point || "unknown"],
      ["Interface", createInterfaceLabel(robot)],
      ["Pool", robot.pool === "default" ? null : robot.pool ?? null],
      ["Model", robot.model_version ?? null],
      ["Labels", robot.labels.join(" ")],
      ["Owner", formatLease(robot.owner)],
      ["Standby", formatLease(robot.standby)],
      ["Latency", formatLatency(robot)],
      ["Boot", formatNumber(robot.boot_count)],
    ]),
    createTable(["Time", "Event", "Owner"], rows),
    createNote("These are the newest events. Changes of mode under an earlier leader of the " +
      "site can be missing."),
  ];
}

// The list of arms and one arm's timeline. Each function returns the children of its panel.

import {
  createElement, createLabel, createNote, createRow, createTable, createTime, formatName,
  formatNumber,
} from "./dom.js";
import { createLink, getSelected } from "./selection.js";
import { LOCAL_MODES } from "./site_views.js";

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

/** @param {Lease | null} lease */
function formatLease(lease) {
  return lease === null ? "none" : `brain ${lease.brain}, epoch ${lease.epoch}`;
}

/** @param {RobotPage} page */
export function renderRobots({ robots, next }) {
  const selectedMode = getSelected("mode");
  const accessPoint = getSelected("access_point");
  const filters = [null, "local", "cloud", ...LOCAL_MODES, "disabled"].map((mode) =>
    createLink({ mode, after: null }, formatName(mode || "all"), mode === selectedMode));
  if (accessPoint !== null) {
    filters.push(createLink({ access_point: null, after: null }, `${accessPoint} ×`, true));
  }
  const rows = robots.map((robot) => [
    createLink({ robot: robot.id }, String(robot.id)),
    createElement("span", { title: robot.reason }, createModeLabel(robot.mode)),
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
    createElement("p", {}, createElement("b", {}, `Arm ${robot.id} `), createModeLabel(robot.mode),
      robot.reason === null ? "" : `: ${robot.reason}`),
    createNote(`Owner: ${formatLease(robot.owner)}. Standby: ${formatLease(robot.standby)}. ` +
      `Boot ${formatNumber(robot.boot_count)}. Task: ${robot.task_id || "none"}.`),
    createTable(["Time", "Event", "Owner", "Epoch"], rows),
  ];
}

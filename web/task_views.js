// The list of tasks and one task's details. Each function returns the children of its panel.

import {
  createElement, createFieldList, createNote, createRow, createTable, createTime, formatName,
} from "./dom.js";
import {
  createLink, createPageLinks, createRobotLink, createTaskLink, getSelected,
} from "./selection.js";

const STATE_FILTERS = ["in_doubt", "alarm", "failed", "queued", "started"];
const MAX_LISTED_PAYLOAD_LENGTH = 60;
/** @type {Record<string, string>} */
const ALARM_TEXTS = {
  picked_twice: "the item was picked twice",
  picked_after_restart: "an arm reported the pick after another attempt had started",
  picked_after_close: "an arm reported the pick after the task had failed or was cancelled",
  not_picked: "it was settled as picked, but its arm reported that nothing moved",
  unknown_task: "an arm reported the pick of a task that the restored ledger lacks",
};

export function getSelectedState() {
  return getSelected("state") || STATE_FILTERS[0];
}

/** @param {unknown} value */
function formatJson(value) {
  return value === null ? "" : JSON.stringify(value);
}

/** @param {Task} task */
function describeReason(task) {
  return task.alarm === null
    ? formatName(task.doubt_reason || task.unassignable_reason ||
      (task.state === "picked" ? "" : task.failure_reason || ""))
    : createElement("span", { class: "bad" }, `alarm: ${ALARM_TEXTS[task.alarm] || task.alarm}`);
}

/** @param {TaskPage} page */
export function renderTasks({ tasks, next }) {
  const rows = tasks.map((task) => {
    const payload = formatJson(task.payload) || "no payload";
    return [
      createTaskLink(task.id),
      payload.length > MAX_LISTED_PAYLOAD_LENGTH
        ? `${payload.slice(0, MAX_LISTED_PAYLOAD_LENGTH)}…` : payload,
      createRobotLink(task.assigned_robot),
      describeReason(task),
      createTime(task.updated_at),
    ];
  });
  return [
    rows.length > 0 ? createTable(["Task", "Item", "Arm", "Reason", "Since"], rows)
      : createNote(next === null ? "No task matches." : "No task matches so far."),
    createPageLinks("task_after", rows.length, next),
  ];
}

export function renderTaskFilters() {
  return [createRow(STATE_FILTERS.map((state) =>
    createLink({ state, task_after: null }, formatName(state), state === getSelectedState())))];
}

/** @param {Attempt} attempt */
function describeOutcome(attempt) {
  return [
    formatName(attempt.outcome || "running"),
    formatName(attempt.failure_reason || attempt.doubt_reason || ""),
    attempt.resolution && `settled as ${attempt.resolution}`,
    attempt.reason,
    formatJson(attempt.result),
  ].filter(Boolean).join(", ");
}

/** @param {Task} task */
export function renderTask(task) {
  const rows = [...task.attempts].reverse().map((attempt) => [
    String(attempt.attempt),
    createRobotLink(attempt.robot),
    attempt.assigned_at === null ? "" : createTime(attempt.assigned_at),
    describeOutcome(attempt),
  ]);
  return [
    createFieldList([
      ["State", formatName(task.state)],
      ["Reason", describeReason(task)],
      ["Item", formatJson(task.payload) || "no payload"],
      ["Arm", createRobotLink(task.assigned_robot)],
      ["Pinned to arm", createRobotLink(task.robot)],
      ["Labels", task.labels.join(" ")],
      ["Group", task.group],
      ["Priority", String(task.priority)],
      ["Due", task.due_at && createTime(task.due_at)],
      ["Submitted", createTime(task.submitted_at)],
      ["Updated", createTime(task.updated_at)],
    ]),
    ...rows.length > 0 ? [createTable(["Attempt", "Arm", "Assigned", "Outcome"], rows)] : [],
  ];
}

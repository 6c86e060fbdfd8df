// What the user has selected. It lives in the URL's fragment, so links and the Back button work.

import { createElement, createRow, createTable } from "./dom.js";

const COLLAPSED_ROW_COUNT = 6;

/** @param {string} name Such as "site", "robot" or "task". */
export function getSelected(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** @param {Query} changes A null value removes the entry. */
export function makeFragment(changes) {
  const entries = new URLSearchParams(location.hash.slice(1));
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) {
      entries.delete(name);
    } else {
      entries.set(name, String(value));
    }
  }
  return `#${entries}`;
}

/**
 * @param {Query} changes
 * @param {string} text
 * @param {boolean} isCurrent
 */
export function createLink(changes, text, isCurrent = false) {
  return createElement("a",
    { href: makeFragment(changes), "data-key": text, "aria-current": isCurrent ? "true" : null },
    text);
}

/** @param {number | null} robot */
export function createRobotLink(robot) {
  return robot === null ? "" : createLink({ robot, task: null }, String(robot));
}

/** @param {string | null} task */
export function createTaskLink(task) {
  return task === null ? "" : createLink({ task, robot: null }, task);
}

/**
 * @param {string} cursorName The entry of the selection that holds the page's cursor.
 * @param {number} rowCount
 * @param {string | number | null} next
 */
export function createPageLinks(cursorName, rowCount, next) {
  return createRow([
    ...getSelected(cursorName) === null ? [] : [createLink({ [cursorName]: null }, "First page")],
    ...next === null ? [] : [createLink({ [cursorName]: next }, "Next page"),
      createElement("small", {}, `Showing ${rowCount}; the list continues.`)],
  ]);
}

/**
 * Returns a table of the first rows, and a link that shows the others.
 * @param {string} name Identifies the table in the selection.
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function createExpandableTable(name, headings, rows) {
  const isExpanded = getSelected("expanded") === name;
  const shownRows = isExpanded ? rows : rows.slice(0, COLLAPSED_ROW_COUNT);
  return [createTable(headings, shownRows), ...rows.length > COLLAPSED_ROW_COUNT ? [createRow([
    createLink({ expanded: isExpanded ? null : name }, isExpanded ? "Show fewer" : "Show all"),
    createElement("small", {}, `Showing ${shownRows.length} of ${rows.length}, worst first.`),
  ])] : []];
}

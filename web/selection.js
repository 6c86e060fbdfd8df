// What the user has selected. It lives in the URL's fragment, so links and the Back button work.

import { createElement } from "./dom.js";

/** @param {string} name "site", "robot", "mode", "access_point", "after" or "token". */
export function getSelected(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** @param {Record<string, string | number | null>} changes A null value removes the entry. */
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
 * @param {Record<string, string | number | null>} changes
 * @param {string} text
 * @param {boolean} isCurrent
 */
export function createLink(changes, text, isCurrent = false) {
  return createElement("a",
    { href: makeFragment(changes), "aria-current": isCurrent ? "true" : null }, text);
}

// Builds and updates elements. Text from the API only ever becomes text nodes and attribute values.

const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text", "title"]);
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });

/**
 * @param {string} tag
 * @param {Record<string, string | number | null>} attributes Those that are null are omitted.
 * @param {...Content} children
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== null) {
      element.setAttribute(name, String(value));
    }
  }
  element.append(...children);
  return element;
}

/** @param {string} selector */
export function findElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Makes the children of `parent` equal to `nodes`. It keeps the elements that it can, so that a
 * refresh does not take away the focus, a selection or a click in progress.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
export function updateChildren(parent, nodes) {
  const oldNodes = [...parent.childNodes];
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (oldNode === undefined) {
      parent.append(node);
    } else if (oldNode instanceof Element && node instanceof Element &&
               oldNode.tagName === node.tagName) {
      updateAttributes(oldNode, node);
      updateChildren(oldNode, [...node.childNodes]);
    } else if (!oldNode.isEqualNode(node)) {
      oldNode.replaceWith(node);
    }
  });
  oldNodes.slice(nodes.length).forEach((node) => node.remove());
}

/**
 * @param {Element} element
 * @param {Element} source
 */
function updateAttributes(element, source) {
  for (const name of element.getAttributeNames()) {
    if (!source.hasAttribute(name)) {
      element.removeAttribute(name);
    }
  }
  for (const { name, value } of source.attributes) {
    if (element.getAttribute(name) !== value) {
      element.setAttribute(name, value);
    }
  }
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function createTable(headings, rows) {
  return createElement("table", {},
    createElement("thead", {},
      createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map((row) =>
      createElement("tr", {}, ...row.map((cell) => createElement("td", {}, cell))))));
}

/** @param {...Content} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {Content[]} items */
export function createRow(items) {
  return createElement("p", { class: "links" }, ...items);
}

/**
 * Text with a colour swatch.
 * @param {string} tone The class that sets the colour.
 * @param {string} text
 */
export function createLabel(tone, text) {
  return createElement("span", { class: `label ${tone}` }, text);
}

/** @param {string} time RFC 3339. It is shown in the browser's time zone. */
export function createTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return createElement("time", { title: time },
    `${isToday ? "" : DATE_FORMAT.format(date)} ${formatClock(date.getTime())}`);
}

/** @param {number} unixMilliseconds */
export function formatClock(unixMilliseconds) {
  return TIME_FORMAT.format(unixMilliseconds);
}

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/** @param {string} name Such as "no_reply". */
export function formatName(name) {
  return name.replaceAll("_", " ");
}

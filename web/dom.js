// Builds and updates elements. Text from the API only ever becomes text nodes and attribute values.

const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text", "title"]);
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const MAX_LISTED_NAME_COUNT = 8;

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
export function findInput(selector) {
  return /** @type {HTMLInputElement} */ (findElement(selector));
}

/** @param {string} selector */
export function findElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @param {Node} node */
function getNodeKey(node) {
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
}

/**
 * Makes the children of `parent` equal to `nodes`. It reuses the element that has the same tag and
 * data-key, so that the focus, a selection or a click stays with its row when other rows change.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
export function updateChildren(parent, nodes) {
  const focusedElement = document.activeElement;
  const unusedNodes = [...parent.childNodes];
  const children = nodes.map((node) => {
    const key = getNodeKey(node);
    const index = unusedNodes.findIndex((candidate) => getNodeKey(candidate) === key);
    if (index < 0) {
      return node;
    }
    const [oldNode] = unusedNodes.splice(index, 1);
    if (oldNode instanceof Element && node instanceof Element) {
      updateAttributes(oldNode, node);
      updateChildren(oldNode, [...node.childNodes]);
    } else if (oldNode.nodeValue !== node.nodeValue) {
      oldNode.nodeValue = node.nodeValue;
    }
    return oldNode;
  });
  unusedNodes.forEach((node) => node.remove());
  children.forEach((child, index) => {
    if (parent.childNodes[index] !== child) {
      parent.insertBefore(child, parent.childNodes[index] || null);
    }
  });
  // An element loses the focus when it moves.
  if (focusedElement instanceof HTMLElement && focusedElement !== document.activeElement) {
    focusedElement.focus({ preventScroll: true });
  }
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
 * @param {Content[][]} rows The text of the first cell identifies a row.
 */
export function createTable(headings, rows) {
  return createElement("div", { class: "table" }, createElement("table", {},
    createElement("thead", {},
      createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map((row) =>
      createElement("tr", { "data-key": row[0] instanceof Node ? row[0].textContent : row[0] },
        ...row.map((cell) => createElement("td", {}, cell)))))));
}

/** @param {[string, Content | null][]} fields Those without a value are omitted. */
export function createFieldList(fields) {
  return createElement("dl", {}, ...fields.flatMap(([name, value]) => value
    ? [createElement("dt", {}, name), createElement("dd", { "data-key": name }, value)] : []));
}

/**
 * @param {string} name
 * @param {string} text
 * @param {string | null} tone
 * @param {string | null} href
 */
export function createTile(name, text, tone = null, href = null) {
  return createElement(href === null ? "div" : "a", { class: "tile", href },
    createElement("small", {}, name), createElement("strong", { class: tone }, text));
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

/** @param {string} time RFC 3339. The day is that of the browser's time zone. */
export function isToday(time) {
  return new Date(time).toDateString() === new Date().toDateString();
}

/** @param {string} time RFC 3339. It is shown in the browser's time zone. */
export function createTime(time) {
  const date = new Date(time);
  return createElement("time", { title: time },
    `${isToday(time) ? "" : DATE_FORMAT.format(date)} ${formatClock(date.getTime())}`);
}

/** @param {number} unixMilliseconds */
export function formatClock(unixMilliseconds) {
  return TIME_FORMAT.format(unixMilliseconds);
}

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/**
 * @param {number} count
 * @param {string} noun Singular, with a regular plural.
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {string} noun
 * @param {(string | number)[]} names Not empty.
 */
export function formatNames(noun, names) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  return `${noun}${names.length > 1 ? "s" : ""} ` +
    names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") +
    (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** @param {number | null} rate */
export function formatRate(rate) {
  return rate === null ? "-" : rate.toFixed(1);
}

/** @param {string} name Such as "no_reply". */
export function formatName(name) {
  return name.replaceAll("_", " ");
}

// The panels that show a whole site. Each function returns the children of its panel.

import { createBarChart, createLineChart, createStackedBar } from "./charts.js";
import {
  createElement, createLabel, createNote, createRow, createTable, createTime, formatName,
  formatNumber,
} from "./dom.js";
import { createLink } from "./selection.js";

/** @type {Mode[]} */
export const LOCAL_MODES = ["starting", "no_reply", "refused", "offline"];
/** @type {Mode[]} */
const MODES = ["cloud", ...LOCAL_MODES, "disabled", "unknown"];
const BRAIN_TONES = {
  serving: "accent", overloaded: "warning", draining: "other", "not ready": "unknown", lost: "bad",
  "policy too slow": "bad",
};
const MAX_NAMED_ACCESS_POINT_COUNT = 3;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/**
 * @param {ModeCounts} counts
 * @param {Mode[]} modes
 */
function countRobots(counts, modes = MODES) {
  return modes.reduce((sum, mode) => sum + counts[mode], 0);
}

/** @param {ModeCounts} counts */
function formatCloudShare(counts) {
  return `${formatNumber(counts.cloud)} / ${formatNumber(countRobots(counts))}`;
}

/** @param {number | null} rate */
function formatRate(rate) {
  return typeof rate === "number" ? rate.toFixed(1) : "-";
}

/**
 * @param {string} site
 * @param {SiteStatus | null | undefined} status null if the site does not answer.
 * @param {boolean} isCurrent
 */
export function renderSiteLink(site, status, isCurrent) {
  const link = createElement("a",
    { href: `#${new URLSearchParams({ site })}`, "aria-current": isCurrent ? "true" : null },
    createElement("b", {}, site), " ");
  if (status === null) {
    link.append(createLabel("bad", "no answer"));
  } else if (status !== undefined) {
    const hasProblem = status.hold ||
      countRobots(status.robots, LOCAL_MODES) + status.tasks.in_doubt + status.suspended_robots > 0;
    link.append(createLabel(hasProblem ? "warning" : "good", formatCloudShare(status.robots)));
  }
  return link;
}

/** @param {SiteStatus} status */
export function renderSummary(status) {
  const { robots, tasks, alarms } = status;
  /** @type {(name: Content, text: string, tone?: string | null) => Element} */
  const createTile = (name, text, tone = null) => createElement("div", {},
    createElement("small", {}, name), createElement("strong", { class: tone }, text));
  /** @type {(name: Content, count: number, tone: string) => Element} */
  const createProblemTile = (name, count, tone) =>
    createTile(name, formatNumber(count), count > 0 ? tone : null);
  /** @type {(mode: string, text: string) => Element} */
  const createFilterLink = (mode, text) =>
    createLink({ mode, access_point: null, after: null }, text);
  return [
    createTile("Cloud control", formatCloudShare(robots)),
    createProblemTile("Local or offline", countRobots(robots, LOCAL_MODES), "warning"),
    createTile("Demand, Hz", formatNumber(Math.round(status.demand_hz))),
    createTile("Active / idle, Hz",
      `${formatRate(status.rate_hz)} / ${formatRate(status.idle_rate_hz)}`),
    createTile("Tasks queued", formatNumber(tasks.queued)),
    createTile("Tasks running", formatNumber(tasks.assigned + tasks.started)),
    createTile("Picks saved", formatNumber(tasks.picked)),
    createProblemTile("Tasks in doubt", tasks.in_doubt, "warning"),
    createProblemTile(createFilterLink("quarantined", "Quarantined"), status.quarantined_robots,
      "bad"),
    createProblemTile(createFilterLink("suspended", "Suspended"), status.suspended_robots, "bad"),
    createProblemTile("Alarms", alarms, "bad"),
  ];
}

/**
 * @param {Sample[]} history
 * @param {(sample: Sample) => number | null} getValue
 */
function makePoints(history, getValue) {
  return history.map((sample) => ({ time: Date.parse(sample.time), value: getValue(sample) }));
}

/** @param {SiteStatus} status */
export function renderFallback({ history }) {
  const points = makePoints(history,
    (sample) => sample.ticks > 0 ? 100 * sample.fallback_ticks / sample.ticks : null);
  return points.some((point) => point.value !== null)
    ? createLineChart([{ name: "fallback", tone: "warning", points }], "%", 1)
    : [createNote("No arm has reported yet.")];
}

/** @param {SiteStatus} status */
export function renderLatency({ history }) {
  /** @type {(field: "turnaround_p50_ms" | "turnaround_p99_ms") => Series["points"]} */
  const getPoints = (field) => makePoints(history, (sample) => sample[field] || null);
  return history.some((sample) => sample.cloud_robots > 0)
    ? createLineChart([
      { name: "median", tone: "accent", points: getPoints("turnaround_p50_ms") },
      { name: "p99", tone: "other", points: getPoints("turnaround_p99_ms") },
    ], " ms", 10)
    : [createNote("No arm is under cloud control.")];
}

/**
 * @param {Brain} brain
 * @returns {keyof BRAIN_TONES}
 */
function getBrainCondition({ state, load, shed_robots: shedCount, required_horizon_ms: horizon }) {
  if (horizon && (state === "serving" || state === "not_ready")) {
    return "policy too slow";
  }
  if (state === "serving" && ((load || 0) > 1 || shedCount > 0)) {
    return "overloaded";
  }
  return state === "not_ready" ? "not ready" : state;
}

/** @param {Brain} brain */
function describePolicyLimit({ required_horizon_ms: horizon, max_rate_hz: maxRate }) {
  if (horizon) {
    return [`The policy needs horizon_ms = ${horizon}.`];
  }
  return maxRate ? [`The policy's call time limits the rate to ${formatRate(maxRate)} Hz.`] : [];
}

/** @param {SiteStatus} status */
export function renderBrains({ brains }) {
  if (brains.length === 0) {
    return [createNote("No brain has reported yet.")];
  }
  const bars = brains.map((brain) => {
    const percent = 100 * (brain.load || 0);
    const condition = getBrainCondition(brain);
    return {
      name: `brain ${brain.id}`,
      percent,
      tone: BRAIN_TONES[condition],
      detail: `${condition}, load ${Math.round(percent)}%, ` +
        `${brain.active_robots} active arms at ${formatRate(brain.rate_hz)} Hz, ` +
        `${brain.idle_robots} idle at ${formatRate(brain.idle_rate_hz)} Hz ` +
        `(${brain.held_robots} held), ${brain.shed_robots} sent local`,
    };
  });
  const legend = Object.entries(BRAIN_TONES).flatMap(([condition, tone]) => {
    const count = bars.filter((bar) => bar.tone === tone).length;
    return count > 0 ? [createLabel(tone, `${count} ${condition}`)] : [];
  });
  const notes = brains.filter((brain) => brain.state !== "lost")
    .sort((first, second) => (second.required_horizon_ms || 0) - (first.required_horizon_ms || 0))
    .flatMap(describePolicyLimit).slice(0, 1).map((text) => createNote(text));
  return [createBarChart("Load of each brain", bars), createRow(legend), ...notes];
}

/**
 * The fraction of their traffic that working arms give up, plus 1 if some arms are local for it.
 * @param {AccessPointLink | undefined} link
 */
function computeLinkCost(link) {
  if (!link || link.degradation === "none" || link.degradation === "idle") {
    return 0;
  }
  return Math.max(1 - link.active_rate_fraction * link.active_size_fraction, Number.EPSILON) +
    (link.degradation === "shedding" ? 1 : 0);
}

/** @param {AccessPointLink} link */
function createLinkLabel(link) {
  if (computeLinkCost(link) === 0) {
    return createLabel("good", link.degradation === "none" ? "ok" : "idle limited");
  }
  return createLabel(link.degradation === "shedding" ? "bad" : "warning", "congested");
}

/** @param {string} name */
function createAccessPointLink(name) {
  return name === "" ? "unknown" : createLink({ access_point: name, after: null }, name);
}

/** @param {AccessPointLink} link */
function describeLinkCost(link) {
  const sizes = link.active_observation_bytes === null || link.nominal_observation_bytes === null
    ? `${Math.round(100 * link.active_size_fraction)}% of their bytes`
    : `${formatNumber(link.active_observation_bytes)} of ` +
      `${formatNumber(link.nominal_observation_bytes)} bytes`;
  return `working arms get ${formatRate(link.active_rate_hz)} of ` +
    `${formatRate(link.nominal_rate_hz)} Hz, and ${sizes} an observation.` +
    (link.degradation === "shedding" ? " Some arms get no airtime." : "");
}

/** @param {SiteStatus} status */
export function renderNotices({ hold, access_points: accessPoints }) {
  const lines = accessPoints
    .flatMap(({ name, link }) => link && computeLinkCost(link) > 0 ? [{ name, link }] : [])
    .sort((left, right) => computeLinkCost(right.link) - computeLinkCost(left.link))
    .map(({ name, link }) => createElement("p", {},
      createElement("b", {}, "Access point ", createAccessPointLink(name), " ",
        createLinkLabel(link)), `: ${describeLinkCost(link)}`));
  const omittedCount = lines.splice(MAX_NAMED_ACCESS_POINT_COUNT).length;
  if (hold) {
    lines.unshift(createElement("p", {}, createElement("b", {}, createLabel("bad", "On hold")),
      `: ${hold.detail}`));
  }
  return omittedCount > 0 ? [...lines, createNote(`And ${omittedCount} more, below.`)] : lines;
}

/** @param {SiteStatus} status */
export function renderAccessPoints({ robots, access_points: accessPoints }) {
  if (accessPoints.length === 0) {
    return [createNote("No arm is enrolled.")];
  }
  /** @type {(counts: ModeCounts) => {tone: Mode, count: number, detail: string}[]} */
  const getParts = (counts) => MODES.filter((mode) => counts[mode] > 0).map((mode) => (
    { tone: mode, count: counts[mode], detail: `${formatNumber(counts[mode])} ${formatName(mode)}` }
  ));
  /** @type {(counts: ModeCounts) => number} */
  const getRank = (counts) => countRobots(counts, LOCAL_MODES) > 0 ? 0 : 1;
  const rows = [...accessPoints]
    .sort((left, right) => computeLinkCost(right.link) - computeLinkCost(left.link) ||
      getRank(left.robots) - getRank(right.robots) || NAME_ORDER.compare(left.name, right.name))
    .map(({ name, robots: counts, link }) => [
      createAccessPointLink(name),
      createStackedBar(getParts(counts)),
      formatCloudShare(counts),
      link ? (link.bytes_per_s * 8e-6).toFixed(1) : "",
      link ? createLinkLabel(link) : "",
    ]);
  return [
    createRow(getParts(robots).map(({ tone, detail }) => createLabel(tone, detail))),
    createTable(["Access point", "Modes", "Cloud", "Mbit/s", "Link"], rows),
  ];
}

/** @param {LedgerStatus} status */
export function renderLedger({ leader, generation, changing_members: isChanging, replicas }) {
  /** @type {(role: string) => boolean} */
  const isReady = (role) => role === "leader" || role === "follower";
  const readyCount = replicas.filter((replica) => isReady(replica.role)).length;
  const tone = readyCount === replicas.length ? "good" : "warning";
  return [
    createRow([
      leader === null
        ? createLabel("bad", "no leader")
        : createLabel(tone, `${readyCount} of ${replicas.length} replicas ready`),
      createElement("small", {},
        `generation ${generation}${isChanging ? ", members are changing" : ""}`),
    ]),
    createTable(["Brain", "Role", "Applied index"], replicas.map((replica) => [
      String(replica.brain),
      createElement("span", { title: replica.detail },
        createLabel(isReady(replica.role) ? "good" : "bad", replica.role)),
      replica.applied_index === null ? "" : formatNumber(replica.applied_index),
    ])),
  ];
}

/** @param {TaskPage} page */
export function renderDoubts({ tasks, next }) {
  if (tasks.length === 0) {
    return [createNote("None.")];
  }
  return [
    createTable(["Task", "Arm", "Reason", "Since"], tasks.map((task) => [
      task.id,
      task.assigned_robot === null
        ? "" : createLink({ robot: task.assigned_robot }, String(task.assigned_robot)),
      formatName(task.doubt_reason),
      createTime(task.updated_at),
    ])),
    createNote(next === null ? "" : `These are the first ${tasks.length}. `,
      "Inspect the cell, then run ", createElement("code", {}, "fleetbrain task resolve"), "."),
  ];
}

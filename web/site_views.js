// The panels that show a whole site. Each function returns the children of its panel.

import { createBarChart, createLineChart, createStackedBar, makePoints } from "./charts.js";
import {
  createElement, createLabel, createNote, createRow, createTable, createTile, formatName,
  formatNumber, formatRate,
} from "./dom.js";
import { createExpandableTable, createLink, makeFragment } from "./selection.js";
import {
  LOCAL_MODES, MODES, computeLinkCost, countRobots, getBrainCondition, isReplicaReady,
} from "./site_model.js";

// The worst condition is first.
const BRAIN_TONES = {
  lost: "bad", "policy too slow": "bad", "not ready": "unknown", overloaded: "warning",
  draining: "other", serving: "good",
};
const NAME_ORDER = new Intl.Collator("en", { numeric: true });
const HOUR_FORMAT =
  new Intl.DateTimeFormat("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });
const PICK_RATE_SAMPLE_COUNT = 60;
const HOUR_MS = 3600000;

/** @param {ModeCounts} counts */
function formatCloudShare(counts) {
  return `${formatNumber(counts.cloud)} / ${formatNumber(countRobots(counts))}`;
}

/**
 * @param {SiteStatus} status
 * @param {DayCounts | null} today
 */
export function renderSummary(status, today) {
  const { robots, tasks } = status;
  /** @type {(name: string, count: number, tone: string | null, selection: Query) => Element} */
  const createFilterTile = (name, count, tone, selection) =>
    createTile(name, formatNumber(count), count > 0 ? tone : null,
      makeFragment({ access_point: null, after: null, task_after: null, ...selection }));
  /** @type {(name: string, count: number, tone: string, mode: string) => Element} */
  const createRobotTile = (name, count, tone, mode) =>
    createFilterTile(name, count, tone, { mode, panel: "robots" });
  /** @type {(name: string, count: number, tone: string | null, state: string) => Element} */
  const createTaskTile = (name, count, tone, state) =>
    createFilterTile(name, count, tone, { state, panel: "tasks" });
  return [
    createTile("Cloud control", formatCloudShare(robots)),
    createRobotTile("Local or offline", countRobots(robots, LOCAL_MODES), "warning", "local"),
    createRobotTile("Quarantined", status.quarantined_robots, "bad", "quarantined"),
    createRobotTile("Suspended", status.suspended_robots, "bad", "suspended"),
    createTile("Picks today", today === null
      ? "unknown" : `${today.approximate ? "about " : ""}${formatNumber(today.picked)}`),
    createTaskTile("Tasks queued", tasks.queued, null, "queued"),
    createTile("Tasks running", formatNumber(tasks.assigned + tasks.started)),
    createTaskTile("In doubt", tasks.in_doubt, "warning", "in_doubt"),
    createTaskTile("Failed", tasks.failed, "warning", "failed"),
    createTaskTile("Alarms", status.alarms, "bad", "alarm"),
  ];
}

/** @param {SiteStatus} status */
export function renderFallback({ history }) {
  /** @type {(count: number, total: number) => number | null} */
  const computePercent = (count, total) => total > 0 ? 100 * count / total : null;
  const robotPoints = makePoints(history,
    (sample) => computePercent(sample.local_robots, sample.local_robots + sample.cloud_robots));
  const tickPoints =
    makePoints(history, (sample) => computePercent(sample.fallback_ticks, sample.ticks));
  return robotPoints.some((point) => point.value !== null)
    ? createLineChart([
      { name: "arms local or offline", tone: "bad", points: robotPoints },
      { name: "ticks of online arms", tone: "warning", points: tickPoints },
    ], "%", 1)
    : [createNote("No arm has reported yet.")];
}

/** @param {SiteStatus} status */
export function renderQueue({ history }) {
  const points = makePoints(history, (sample) => sample.queued_tasks);
  return points.length > 0
    ? createLineChart([{ name: "queued", tone: "accent", points }], "", 10) : [];
}

/** @param {SiteStatus} status */
export function renderPicks({ history, hours, hold }) {
  if (hours.length === 0) {
    return [createNote("Unknown until the site has ledger version 3.")];
  }
  const chart = createBarChart("Picks in each of the last 24 hours", hours.map((hour) => (
    { name: HOUR_FORMAT.format(Date.parse(hour.start)), value: hour.picked })));
  const points = makePoints(history.slice(-PICK_RATE_SAMPLE_COUNT), (item) => item.picked_tasks);
  const first = points.shift();
  const last = points.pop();
  // A site on hold only saves earlier picks again.
  if (hold || !first || !last || first.value === null || last.value === null ||
      last.time <= first.time) {
    return [chart];
  }
  const rate = Math.round((last.value - first.value) * HOUR_MS / (last.time - first.time));
  return [chart, createRow([createLabel("accent", `now ${formatNumber(rate)} an hour`)])];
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

/** @param {Brain} brain */
function createBrainRow(brain) {
  const condition = getBrainCondition(brain);
  /** @type {(count: number, rate: number) => string} */
  const formatService = (count, rate) => count > 0 ? `${count} at ${formatRate(rate)}\xa0Hz` : "0";
  return [
    [brain.id, brain.pool === "default" ? null : brain.pool, brain.model_version]
      .filter((part) => part !== null && part !== undefined).join(" "),
    createLabel(BRAIN_TONES[condition], condition),
    ...condition === "lost" ? ["-", "-", "-", "-", "-"] : [
      brain.load === null ? "-" : `${Math.round(100 * brain.load)}%`,
      brain.busy_fraction === null ? "-" : `${Math.round(100 * brain.busy_fraction)}%`,
      formatService(brain.active_robots, brain.rate_hz),
      formatService(brain.idle_robots, brain.idle_rate_hz) +
        (brain.held_robots > 0 ? `, ${brain.held_robots} held` : ""),
      String(brain.shed_robots),
    ],
  ];
}

/** @param {Brain} brain */
function describePolicyLimit({ required_horizon_ms: horizon, max_rate_hz: maxRate }) {
  if (horizon) {
    return [`The policy needs horizon_ms = ${horizon}.`];
  }
  return maxRate ? [`The policy's call time limits the rate to ${formatRate(maxRate)} Hz.`] : [];
}

/** @param {SiteStatus} status A cluster with only the default pool gets no table. */
function renderPools({ pools = [] }) {
  return pools.length < 2 ? [] : [createTable(
    ["Pool", "Brains", "Cloud arms", "Local arms", "Queued", "Demand", "Capacity"],
    pools.map(({ name, brains, robots, ...pool }) => [
      name, formatNumber(brains), formatNumber(robots.cloud),
      formatNumber(robots.starting + robots.no_reply + robots.refused + robots.offline),
      formatNumber(pool.queued_tasks), `${formatNumber(Math.round(pool.demand_hz))} Hz`,
      `${formatNumber(Math.round(pool.capacity_hz))} Hz`,
    ]))];
}

/** @param {SiteStatus} status */
function renderRollouts({ pools = [] }) {
  return pools.flatMap(({ name, model }) => model?.rollout ? [
    createTable(["Model", "Brains", "Arms", "Picked", "Failed"],
      model.versions.filter((entry) => entry.brains + entry.picked + entry.failed > 0)
        .map(({ version, brains, robots, picked, failed }) => [
          version || "-", ...[brains, robots, picked, failed].map((count) => formatNumber(count)),
        ])),
    createNote(`Pool ${name}: the rollout from ${model.rollout.old_version} to ` +
      `${model.rollout.new_version} is ${model.rollout.state.replace("_", " ")}.`,
    model.rollout.wait_detail ? ` It waits for ${model.rollout.wait_detail}.` : "",
    model.rollout.stop_reason ? ` Reason: ${model.rollout.stop_reason}.` : ""),
  ] : []);
}

/** @param {SiteStatus} status A site with only its home zone gets no table. */
function renderZones({ zones = [], pools = [] }) {
  return zones.every((zone) => zone.home) ? [] : [createTable(
    ["Zone", "Brains", "Desired", "Arms", "Demand", "Capacity", "Round trip"],
    zones.map((zone) => [
      `${zone.name || "default"}${zone.home ? " (home)" : ""}` +
        (pools.length > 1 ? `, pool ${zone.pool}` : ""), formatNumber(zone.brains),
      zone.desired_brains.toFixed(1), formatNumber(zone.site_robots),
      `${formatNumber(Math.round(zone.demand_hz))} Hz`,
      `${formatNumber(Math.round(zone.capacity_hz))} Hz`,
      zone.round_trip_ms === null ? "" : `${zone.round_trip_ms.toFixed(0)} ms`,
    ]))];
}

/** @param {SiteStatus} status */
export function renderBrains(status) {
  const { brains } = status;
  if (brains.length === 0) {
    return [createNote("No brain has reported yet.")];
  }
  const legend = Object.entries(BRAIN_TONES).flatMap(([condition, tone]) => {
    const count = brains.filter((brain) => getBrainCondition(brain) === condition).length;
    return count > 0 ? [createLabel(tone, `${count} ${condition}`)] : [];
  });
  /** @type {(brain: Brain) => number} */
  const getRank = (brain) => Object.keys(BRAIN_TONES).indexOf(getBrainCondition(brain));
  const rows = [...brains].sort((left, right) => getRank(left) - getRank(right))
    .map(createBrainRow);
  const notes = brains.filter((brain) => brain.state !== "lost")
    .sort((left, right) => (right.required_horizon_ms || 0) - (left.required_horizon_ms || 0))
    .flatMap(describePolicyLimit).slice(0, 1).map((text) => createNote(text));
  return [
    createRow(legend),
    ...renderPools(status),
    ...renderRollouts(status),
    ...renderZones(status),
    ...createExpandableTable("brains",
      ["Brain", "State", "Load", "Busy", "Working", "Idle", "Shed"], rows),
    createNote(`Demand ${formatNumber(Math.round(status.demand_hz))} Hz.`,
      status.rate_hz === null ? "" : ` Working arms get ${formatRate(status.rate_hz)} Hz.`,
      status.idle_rate_hz === null ? "" : ` Idle arms get ${formatRate(status.idle_rate_hz)} Hz.`),
    ...notes,
  ];
}

/** @param {AccessPointLink} link */
function createLinkLabel(link) {
  if (link.backup_robots && computeLinkCost(link) === 0) {
    return createLabel("warning", `${formatNumber(link.backup_robots)} on backup`);
  }
  if (computeLinkCost(link) === 0) {
    return createLabel("good", link.degradation === "none" ? "ok" : "idle limited");
  }
  return createLabel(link.degradation === "shedding" ? "bad" : "warning", "congested");
}

/** @param {string} name */
function createAccessPointLink(name) {
  return createLink({ access_point: name, mode: null, after: null, panel: "robots" },
    name || "unknown");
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
  const getRank = (counts) => -countRobots(counts, LOCAL_MODES);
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
    ...createExpandableTable("access_points", ["Name", "Modes", "Cloud", "Mbit/s", "Link"], rows),
  ];
}

/** @param {LedgerStatus} status */
export function renderLedger({ leader, generation, changing_members: isChanging, replicas }) {
  const readyCount = replicas.filter(isReplicaReady).length;
  const tone = readyCount === replicas.length ? "good" : "warning";
  return [
    createRow([
      leader === null
        ? createLabel("bad", "no leader")
        : createLabel(tone, `${readyCount} of ${replicas.length} replicas ready`),
      createElement("small", {},
        `generation ${generation}${isChanging ? ", members are changing" : ""}`),
    ]),
    createTable(["Brain", "Role", "Applied"], replicas.map((replica) => [
      String(replica.brain),
      createElement("span", { title: replica.detail },
        createLabel(isReplicaReady(replica) ? "good" : "bad", replica.role)),
      replica.applied_index === null ? "" : formatNumber(replica.applied_index),
    ])),
  ];
}

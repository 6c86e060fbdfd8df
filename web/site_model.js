// Reads a site's resources, and derives the figures that several views share.

import { makeSitePath } from "./api.js";
import { BACKGROUND, FOREGROUND, readResource } from "./resources.js";

/** @type {Mode[]} */
export const LOCAL_MODES = ["starting", "no_reply", "refused", "offline"];
/** @type {Mode[]} */
export const MODES = ["cloud", ...LOCAL_MODES, "taken_over", "disabled", "unknown"];
// With this many samples, a leader has heard from every online arm and brain.
export const MIN_SAMPLE_COUNT = 4;
// A site's fallback and its progress are judged over this many.
export const RECENT_SAMPLE_COUNT = 10;
const CHART_SAMPLE_COUNT = 600;
// An alarm stays on its task, and counts as a problem for this long.
const ALARM_DURATION_MS = 24 * 3600000;

/**
 * The day is that of the browser's time zone.
 * @param {string} site
 * @returns {DayCounts | null}
 */
function readTodayCounts(site) {
  const day =
    new Date(Date.now() - 60000 * new Date().getTimezoneOffset()).toISOString().slice(0, 10);
  const { value, isStale } = readResource(makeSitePath(site, "counts"),
    { from: day, to: day, time_zone: Intl.DateTimeFormat().resolvedOptions().timeZone },
    BACKGROUND);
  return value === null || isStale ? null : value.days[0] || { picked: 0, failed: 0 };
}

/**
 * Returns true unless every alarm is known to be old.
 * @param {string} site
 */
function mayHaveRecentAlarm(site) {
  /** @type {TaskPage | null} */
  const page = readResource(makeSitePath(site, "tasks"), { state: "alarm" }, BACKGROUND).value;
  return page === null || page.next !== null ||
    page.tasks.some((task) => Date.now() - Date.parse(task.updated_at) < ALARM_DURATION_MS);
}

/**
 * @param {string} site
 * @returns {Resource<SiteTimings>}
 */
export function readTimings(site) {
  return readResource(makeSitePath(site, "timings"), {}, BACKGROUND);
}

/**
 * @param {string} name
 * @param {boolean} isSelected
 * @returns {Site}
 */
export function readSite(name, isSelected) {
  const path = makeSitePath(name, "status");
  const status = isSelected
    ? readResource(path, { history: CHART_SAMPLE_COUNT }, FOREGROUND, path)
    : readResource(path, { history: RECENT_SAMPLE_COUNT }, BACKGROUND, path);
  const hasLeader = status.value !== null && status.error === null;
  return {
    name,
    status,
    ledger: readResource(makeSitePath(name, "ledger"), {}, BACKGROUND),
    today: hasLeader ? readTodayCounts(name) : null,
    hasRecentAlarm: hasLeader && status.value.alarms > 0 && mayHaveRecentAlarm(name),
  };
}

/**
 * @template Value
 * @param {Resource<Value>} resource
 */
export function getCurrentValue(resource) {
  return resource.isStale ? null : resource.value;
}

/**
 * @param {ModeCounts} counts
 * @param {Mode[]} modes
 */
export function countRobots(counts, modes = MODES) {
  return modes.reduce((sum, mode) => sum + counts[mode], 0);
}

/** @param {{role: string, healthy?: boolean}} replica Before release 0.4.0 it has only the role. */
export function isReplicaReady({ role, healthy }) {
  return healthy !== false && (role === "leader" || role === "follower");
}

/** @param {Brain} brain */
export function getBrainCondition(brain) {
  const { state, load, shed_robots: shedCount, required_horizon_ms: horizon } = brain;
  if (horizon && (state === "serving" || state === "not_ready")) {
    return "policy too slow";
  }
  if (state === "serving" && ((load || 0) > 1 || shedCount > 0)) {
    return "overloaded";
  }
  return state === "not_ready" ? "not ready" : state;
}

/**
 * The fraction of their traffic that working arms give up, plus 1 if some arms are local for it.
 * @param {AccessPointLink | undefined} link
 */
export function computeLinkCost(link) {
  if (!link || link.degradation === "none" || link.degradation === "idle") {
    return 0;
  }
  return Math.max(1 - link.active_rate_fraction * link.active_size_fraction, Number.EPSILON) +
    (link.degradation === "shedding" ? 1 : 0);
}

// The panels that show where the time goes. Each function returns the children of its panel.

import { createLineChart, makePoints } from "./charts.js";
import {
  createElement, createFieldList, createLabel, createNote, createTable, createTime, formatClock,
  formatCount, formatNumber, isToday,
} from "./dom.js";
import { createRobotLink } from "./selection.js";
import { PART_NAMES, findPool, judgePool, judgeTimings } from "./timing_model.js";

const PEAK_INTERVAL_MS = 300000;

/** @param {number | null | undefined} durationMs */
function formatDuration(durationMs) {
  return typeof durationMs === "number" ? `${formatNumber(durationMs)}\xa0ms` : "";
}

/** @param {{time: string, capacity: Capacity | null}[]} samples Not empty. */
function createDemandChart(samples) {
  /** @type {(field: "demand_hz" | "capacity_hz") => Series["points"]} */
  const getPoints = (field) =>
    makePoints(samples, ({ capacity }) => capacity && Math.round(capacity[field]));
  return createLineChart([
    { name: "demand", tone: "accent", points: getPoints("demand_hz") },
    { name: "capacity", tone: "good", points: getPoints("capacity_hz") },
  ], "", 10);
}

/** @param {SiteStatus} status */
export function renderDemand({ history }) {
  return history.some(({ capacity }) => capacity !== null)
    ? createDemandChart(history) : [createNote("The site's leader has not measured it.")];
}

/** @param {SiteStatus} status */
export function renderBusyTime({ history }) {
  const points = makePoints(history, ({ capacity }) =>
    typeof capacity?.busy_fraction === "number" ? Math.round(100 * capacity.busy_fraction) : null);
  return points.some(({ value }) => value !== null) ? [
    ...createLineChart([{ name: "busy", tone: "other", points }], "%", 100),
    createNote("Busy workers can have capacity left, because their batches can grow."),
  ] : [createNote("No brain has reported it.")];
}

/** @param {PoolTimings} pool */
function createPoolSize({ capacity_peaks: allPeaks }) {
  const peaks = allPeaks.filter(({ start }) => isToday(start));
  const judgement = judgePool(peaks);
  if (judgement === null) {
    return [createNote("No brain has a measured capacity.")];
  }
  const samples = peaks.flatMap((peak) => [0, PEAK_INTERVAL_MS].map((offsetMs) => (
    { time: new Date(Date.parse(peak.start) + offsetMs).toISOString(), capacity: peak })));
  return [
    createElement("p", {}, createLabel(judgement.tone, `${judgement.verdict}:`),
      ` at ${formatClock(judgement.time).slice(0, 5)}, ${judgement.detail}`),
    ...createDemandChart(samples),
    createNote(`Peaks since ${formatClock(Date.parse(peaks[0].start)).slice(0, 5)}. ` +
      "A new leader of the site starts again."),
  ];
}

/** @param {SiteTimings} timings */
export function renderPoolSizes({ pools }) {
  const usedPools = pools.filter((pool) => pool.capacity_peaks.length > 0);
  return usedPools.length === 0 ? [createNote("The site's leader has not measured it.")]
    : usedPools.flatMap((pool) => [
      ...pools.length > 1 ? [createElement("h2", {}, `Pool ${pool.name}`)] : [],
      ...createPoolSize(pool),
    ]);
}

/** @param {SiteTimings} siteTimings */
export function renderSlowestRobots(siteTimings) {
  const rows = siteTimings.slowest_robots.map((robot) => {
    const { id, access_point: accessPoint, owner, timings } = robot;
    const typicalParts = findPool(siteTimings, robot)?.typical_parts || null;
    const cause = judgeTimings(timings, typicalParts);
    return [
      createRobotLink(id),
      createElement("span", { class: cause?.isSlow ? "warning" : null },
        formatDuration(timings.parts.latency?.p99_ms)),
      cause === null ? "" : `${cause.name}, ${formatDuration(cause.durationMs)}`,
      formatDuration(typicalParts?.latency?.p99_ms),
      formatDuration(timings.fallback_ms),
      accessPoint || "unknown",
      owner === null ? "none" : String(owner),
    ];
  });
  return rows.length === 0 ? [createNote("No arm has reported timings. That needs SDK 0.5.0.")] : [
    createTable(["Arm", "Latency p99", "Main cause", "Median arm's p99", "Fallback", "Access point",
      "Brain"], rows),
  ];
}

/**
 * @param {Timings} timings
 * @param {ChunkParts | null} typicalParts
 */
function createTimingDetails(timings, typicalParts) {
  const rows = Object.entries(PART_NAMES).flatMap(([key, name]) => {
    const part = /** @type {Part} */ (key);
    const quantiles = timings.parts[part];
    return quantiles === null ? [] : [[
      name, ...Object.values(quantiles).map(formatNumber),
      ...typicalParts === null ? [] : [formatNumber(typicalParts[part]?.p99_ms || 0)],
    ]];
  });
  const headings = ["Part, ms", "p50", "p90", "p99", "Max",
    ...typicalParts === null ? [] : ["Median arm's p99"]];
  return [
    createNote(`${formatCount(timings.chunks, "chunk")} in ` +
      `${formatNumber(timings.duration_ms / 1000)} s. Fallback: ` +
      `${formatDuration(timings.fallback_ms)}. Longest run of missed chunks: ` +
      `${formatNumber(timings.max_missed_chunks)}.`),
    ...rows.length === 0
      ? [] : [createTable(headings, rows)],
  ];
}

/**
 * @param {Timings} timings
 * @param {ChunkParts | null} typicalParts
 */
function explainTimings(timings, typicalParts) {
  const cause = judgeTimings(timings, typicalParts);
  const sentences = [];
  if (cause?.isSlow) {
    sentences.push(`It was slow because of ${cause.name}: ${formatDuration(cause.durationMs)} at ` +
      `p99, where the median arm has ${formatDuration(cause.baselineMs)}. ${cause.advice}`);
  } else if (cause) {
    sentences.push(`Most of its time went to ${cause.name}.` +
      (typicalParts?.latency ? " Its chunks were about as fast as the median arm's." : ""));
  }
  if (timings.fallback_ms > 0 && timings.max_missed_chunks > 1) {
    sentences.push(`It stopped for ${formatDuration(timings.fallback_ms)}, and up to ` +
      `${timings.max_missed_chunks} chunks in a row were lost, late or refused.`);
  }
  return createElement("p", { class: cause?.isSlow ? "warning" : null }, sentences.join(" "));
}

/**
 * @param {Robot} robot
 * @param {SiteTimings | null} siteTimings
 */
export function renderRobotTimings(robot, siteTimings) {
  const { timings } = robot;
  const typicalParts = findPool(siteTimings, robot)?.typical_parts || null;
  return timings === null ? [] : [
    createElement("h2", {}, "The last minute"),
    explainTimings(timings, typicalParts),
    ...createTimingDetails(timings, typicalParts),
  ];
}

/**
 * @param {AttemptTrace} attempt
 * @param {string} recordingPattern
 */
function createAttemptTrace(attempt, recordingPattern) {
  const { owners, steps, timings } = attempt;
  const omittedOwners = attempt.omitted_owners > 0 ? [`${attempt.omitted_owners} more`] : [];
  const missingText = attempt.outcome === null
    ? "The arm reports its timings when the attempt ends." : "The arm has reported no timings.";
  return createElement("section", { "data-key": attempt.attempt },
    createElement("h2", {}, `Trace of attempt ${attempt.attempt}`),
    createFieldList([
      ["Brains", [...owners.slice(0, -1), ...omittedOwners, ...owners.slice(-1)].join(", ")],
      ["Model", attempt.model_versions.join(", ")],
      ["Taken over", attempt.taken_over ? "by an operator" : null],
      ["Started", attempt.started_at && createTime(attempt.started_at)],
      ["Permit requested after", formatDuration(steps?.permit_requested_ms)],
      ["Permit received after", formatDuration(steps?.permit_received_ms)],
      ["Grasped after", formatDuration(steps?.grasped_ms)],
      ["Ended after", formatDuration(steps?.ended_ms)],
      ["Recording", `${recordingPattern} on robot ${attempt.robot}, if it records`],
    ]),
    ...timings === null ? [createNote(missingText)] : createTimingDetails(timings, null));
}

/** @param {{attempts: AttemptTrace[], recording_pattern: string}} trace */
export function renderTaskTrace({ attempts, recording_pattern: pattern }) {
  return [...attempts].reverse().map((attempt) => createAttemptTrace(attempt, pattern));
}

// Derives the cause of slow chunks, and the size that the pool needs.

import { formatCount } from "./dom.js";

/** @type {Record<Part, string>} */
export const PART_NAMES = {
  capture: "capture and encoding", uplink: "uplink", decoding: "decoding", queue: "queue",
  model: "model", downlink: "downlink", start_wait: "wait for the start", latency: "latency",
};
/** @type {{name: string, parts: Part[], advice: string}[]} Their parts add up to the latency. */
const CAUSES = [
  { name: "the link", parts: ["uplink", "downlink"],
    advice: "Check the Wi-Fi and the route to the brain, or raise horizon_ms." },
  { name: "the model", parts: ["model"],
    advice: "Check the accelerator, or lower max_batch." },
  { name: "the brain's queue", parts: ["queue"], advice: "Start or add brains." },
  { name: "the brain's decoding", parts: ["decoding"],
    advice: "Give the brain more cores, or send smaller images." },
  { name: "the arm's capture and encoding", parts: ["capture"],
    advice: "Check the arm's cameras and its CPU." },
];
// An arm is slow if its p99 latency is this many times that of its pool's median arm.
const SLOW_FACTOR = 1.25;
// The load up to which placement fills a zone.
const TARGET_LOAD = 0.8;

/**
 * @param {SiteTimings | null} siteTimings
 * @param {{pool?: string}} robot
 */
export function findPool(siteTimings, robot) {
  return siteTimings?.pools.find(({ name }) => name === robot.pool);
}

/**
 * Returns the cause whose parts exceed those of `baseline` by the most.
 * @param {ChunkParts} parts
 * @param {keyof Quantiles} quantile
 * @param {ChunkParts | null} baseline
 */
export function findMainCause(parts, quantile, baseline = null) {
  /** @type {(source: ChunkParts | null, names: Part[]) => number} */
  const addParts = (source, names) =>
    names.reduce((sum, name) => sum + (source?.[name]?.[quantile] || 0), 0);
  const causes = CAUSES.map((cause) => ({
    ...cause,
    durationMs: addParts(parts, cause.parts), baselineMs: addParts(baseline, cause.parts),
  }));
  // The chunks of a brain before release 0.5.0 have only a total.
  if (parts.model === null) {
    /** @type {(source: ChunkParts | null) => number} */
    const getBrainTime = (source) =>
      addParts(source, ["latency"]) - addParts(source, ["capture", "uplink", "downlink"]);
    causes.push({
      name: "the brain", parts: [], advice: "Check its load.",
      durationMs: getBrainTime(parts), baselineMs: getBrainTime(baseline),
    });
  }
  return causes.sort((left, right) =>
    right.durationMs - right.baselineMs - (left.durationMs - left.baselineMs))[0];
}

/**
 * Compares an arm with its pool's median arm. Returns null if it had no chunk.
 * @param {Timings} timings
 * @param {ChunkParts | null} typicalParts
 */
export function judgeTimings({ parts }, typicalParts) {
  if (parts.latency === null) {
    return null;
  }
  const isSlow = parts.latency.p99_ms > SLOW_FACTOR * (typicalParts?.latency?.p99_ms ?? Infinity);
  return { isSlow, ...findMainCause(parts, "p99_ms", isSlow ? typicalParts : null) };
}

/**
 * Judges the pool by the peak at which it had the fewest brains to spare. Returns null if the
 * capacity is unknown.
 * @param {CapacityPeak[]} peaks
 */
export function judgePool(peaks) {
  const measuredPeaks = peaks.filter((peak) => peak.capacity_hz > 0);
  if (measuredPeaks.length === 0) {
    return null;
  }
  // The largest brain may fail, and a robot needs a second one as its standby. A brain that is
  // removed counts as the largest, and one that is added as the mean.
  /** @type {(peak: CapacityPeak) => number} */
  const countNeededBrains = (peak) => {
    const spareHz = peak.capacity_hz -
      Math.max(peak.demand_hz / TARGET_LOAD, peak.demand_hz + peak.max_brain_capacity_hz);
    const brainHz = spareHz > 0 ? peak.max_brain_capacity_hz : peak.capacity_hz / peak.brains;
    return Math.max(peak.brains - Math.floor(spareHz / brainHz), 2);
  };
  /** @type {(getValue: (peak: CapacityPeak) => number) => CapacityPeak} */
  const findMaximum = (getValue) =>
    measuredPeaks.reduce((best, peak) => getValue(peak) >= getValue(best) ? peak : best);
  const tightestPeak = findMaximum((peak) => countNeededBrains(peak) - peak.brains +
    peak.demand_hz / (peak.demand_hz + peak.capacity_hz));
  const neededCount = countNeededBrains(tightestPeak);
  const load = tightestPeak.demand_hz / tightestPeak.capacity_hz;
  const [tone, verdict] = [["warning", "Too large"], ["good", "The right size"],
    [load > 1 ? "bad" : "warning", "Too small"]][Math.sign(neededCount - tightestPeak.brains) + 1];
  return {
    tone, verdict, time: Date.parse(tightestPeak.start),
    detail: `${formatCount(tightestPeak.brains, "brain")} had ${Math.round(100 * load)}% load. ` +
      `${formatCount(neededCount, "brain")} stay within ${100 * TARGET_LOAD}%, and can lose one.`,
  };
}

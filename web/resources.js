// Polls the responses that the page shows, and tracks whether each is current. A resource is polled
// for as long as each rendering reads it.

import { ApiError, fetchJson } from "./api.js";

const TICK_INTERVAL_MS = 250;
const MAX_SKIPPED_PAGE_COUNT = 50;

/** @typedef {{intervalMs: number, maxAgeMs: number, maxRequestCount: number}} Schedule */
// A browser opens 6 connections to a host. A request starts only while fewer than maxRequestCount
// are pending, so slow sites cannot delay the heartbeat.
export const HEARTBEAT = { intervalMs: 500, maxAgeMs: 2000, maxRequestCount: Infinity };
export const FOREGROUND = { intervalMs: 1000, maxAgeMs: 3000, maxRequestCount: 5 };
export const BACKGROUND = { intervalMs: 3000, maxAgeMs: 10000, maxRequestCount: 4 };

/**
 * @typedef {Resource<any> & {path: string, query: Query, schedule: Schedule, dueTime: number,
 *   monotonicUpdateTime: number, isPending: boolean, isUsed: boolean}} Entry
 * @type {Map<string, Entry>}
 */
const entries = new Map();
let requestCount = 0;
let hasChanged = false;

/**
 * @param {string} path
 * @param {Query} query
 * @param {Schedule} schedule
 * @param {string} key Reads with the same key share their value, even if their queries differ.
 * @returns {Resource<any>}
 */
export function readResource(path, query, schedule, key = path + JSON.stringify(query)) {
  const entry = entries.get(key) || {
    value: null, error: null, isStale: false,
    updateTime: Date.now(), monotonicUpdateTime: performance.now(),
    path, query, schedule, dueTime: 0, isPending: false, isUsed: true,
  };
  const dueTime = entry.schedule === schedule ? entry.dueTime : 0;
  entries.set(key, Object.assign(entry, { query, schedule, dueTime, isUsed: true }));
  return entry;
}

/**
 * Skips the empty pages that a filter leaves in a large site.
 * @param {Entry} entry
 */
async function fetchValue({ path, query }) {
  let result = await fetchJson(path, query);
  for (let count = 0; count < MAX_SKIPPED_PAGE_COUNT &&
       (result.robots || result.tasks)?.length === 0 && result.next !== null; ++count) {
    result = await fetchJson(path, { ...query, after: result.next });
  }
  return result;
}

/** @param {Entry} entry */
async function refreshEntry(entry) {
  entry.isPending = true;
  // Aligned requests return together, and share one rendering.
  const { intervalMs } = entry.schedule;
  entry.dueTime = (Math.floor(performance.now() / intervalMs) + 1) * intervalMs;
  ++requestCount;
  const result = await fetchValue(entry);
  --requestCount;
  hasChanged = hasChanged || result instanceof ApiError ||
    JSON.stringify(result) !== JSON.stringify(entry.value);
  Object.assign(entry, { isPending: false }, result instanceof ApiError
    ? { error: result, value: result.status === 404 ? null : entry.value,
      dueTime: performance.now() + intervalMs }
    : { error: null, value: result,
      updateTime: Date.now(), monotonicUpdateTime: performance.now() });
  startDueRequests();
}

function startDueRequests() {
  for (const entry of [...entries.values()].sort((left, right) => left.dueTime - right.dueTime)) {
    if (!document.hidden && !entry.isPending && entry.dueTime <= performance.now() &&
        requestCount < entry.schedule.maxRequestCount) {
      refreshEntry(entry);
    }
  }
}

/**
 * Calls `render` whenever a resource has changed. Returns a function that calls it at once.
 * @param {() => void} render
 */
export function startPolling(render) {
  /** @param {boolean} isForced */
  const updatePage = (isForced) => {
    for (const entry of entries.values()) {
      // The wall clock can step back, and the monotonic one can stop while the computer sleeps.
      const ageMs =
        Math.max(Date.now() - entry.updateTime, performance.now() - entry.monotonicUpdateTime);
      const isStale = entry.error !== null || ageMs > entry.schedule.maxAgeMs;
      hasChanged = hasChanged || isStale !== entry.isStale;
      Object.assign(entry, { isStale, isUsed: false });
    }
    if (hasChanged || isForced) {
      hasChanged = false;
      render();
      [...entries].filter(([, entry]) => !entry.isUsed).forEach(([key]) => entries.delete(key));
    }
    startDueRequests();
  };
  setInterval(() => updatePage(false), TICK_INTERVAL_MS);
  return () => updatePage(true);
}

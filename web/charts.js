// SVG charts with a value axis that starts at 0.

import { createElement, createLabel, createRow, formatClock, formatNumber } from "./dom.js";

const WIDTH = 300;
const HEIGHT = 125;
const LEFT = 52;
const TOP = 8;
const BOTTOM = HEIGHT - 18;
const MIN_TIME_SPAN_MS = 30000;

/**
 * The smallest of 1, 2, 4, 6, 8 or 10 times a power of ten that is at least `value`.
 * @param {number} value Positive.
 */
function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 4, 6, 8].find((factor) => factor * magnitude >= value) || 10);
}

/**
 * @param {number} value
 * @param {number} limit
 */
function getY(value, limit) {
  return BOTTOM - (BOTTOM - TOP) * value / limit;
}

/**
 * @param {string} description
 * @param {number} limit The top of the value axis.
 * @param {string} unit
 * @param {string[]} endLabels Of the horizontal axis.
 * @param {Element[]} marks
 */
function createChart(description, limit, unit, endLabels, marks) {
  const grid = [0, limit / 2, limit].flatMap((value) => [
    createElement("line", { x1: LEFT, x2: WIDTH, y1: getY(value, limit), y2: getY(value, limit) }),
    createElement("text", { x: LEFT - 5, y: getY(value, limit) + 3, "text-anchor": "end" },
      `${formatNumber(value)}${unit}`),
  ]);
  return createElement("svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": description }, ...grid,
    createElement("text", { x: LEFT, y: HEIGHT - 3 }, endLabels[0]),
    createElement("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, endLabels[1]),
    ...marks);
}

/**
 * @template {{time: string}} Item
 * @param {Item[]} samples
 * @param {(sample: Item) => number | null} getValue
 */
export function makePoints(samples, getValue) {
  return samples.map((sample) => ({ time: Date.parse(sample.time), value: getValue(sample) }));
}

/**
 * Returns the chart and its legend, which shows the newest values.
 * @param {Series[]} allSeries Each has the same, non-empty, times.
 * @param {string} unit
 * @param {number} minLimit
 */
export function createLineChart(allSeries, unit, minLimit) {
  const times = allSeries[0].points.map((point) => point.time);
  const endTime = Math.max(...times);
  const startTime = Math.min(...times, endTime - MIN_TIME_SPAN_MS);
  const limit = roundUpLimit(Math.max(minLimit,
    ...allSeries.flatMap((series) => series.points.map((point) => point.value || 0))));
  const paths = allSeries.map(({ tone, points }) => {
    const steps = points.map(({ time, value }, index) => {
      const x = LEFT + (WIDTH - LEFT) * (time - startTime) / (endTime - startTime);
      const command = index > 0 && points[index - 1].value !== null ? "L" : "M";
      return value === null ? "" : `${command}${x.toFixed(1)} ${getY(value, limit).toFixed(1)}`;
    });
    return createElement("path", { class: tone, d: steps.join("") });
  });
  const legend = allSeries.map(({ name, tone, points }) => {
    const { value } = points[points.length - 1];
    return createLabel(tone,
      `${name} ${value === null ? "unknown" : formatNumber(value) + unit}`);
  });
  return [
    createChart(`${allSeries.map((series) => series.name).join(" and ")} over time`, limit, unit,
      [formatClock(startTime), formatClock(endTime)], paths),
    createRow(legend),
  ];
}

/**
 * @param {string} description
 * @param {{name: string, value: number}[]} bars Not empty.
 */
export function createBarChart(description, bars) {
  const limit = roundUpLimit(Math.max(10, ...bars.map((bar) => bar.value)));
  const pitch = (WIDTH - LEFT) / bars.length;
  const marks = bars.map(({ name, value }, index) => {
    const y = getY(value, limit);
    return createElement("rect",
      { class: "accent", x: LEFT + pitch * index, width: 0.8 * pitch, y, height: BOTTOM - y },
      createElement("title", {}, `${name}: ${formatNumber(value)}`));
  });
  return createChart(description, limit, "", [bars[0].name, bars[bars.length - 1].name], marks);
}

/** @param {{tone: string, count: number, detail: string}[]} parts Their sum is positive. */
export function createStackedBar(parts) {
  let total = 0;
  const marks = parts.map(({ tone, count, detail }) => {
    total += count;
    return createElement("rect", { class: tone, x: total - count, width: count, height: 1 },
      createElement("title", {}, detail));
  });
  return createElement("svg",
    { class: "stacked-bar", viewBox: `0 0 ${total} 1`, preserveAspectRatio: "none" }, ...marks);
}

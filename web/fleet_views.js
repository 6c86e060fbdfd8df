// The site buttons, the lists of problems, and the page of the whole fleet.

import {
  createElement, createLabel, createNote, createRow, createTile, formatClock, formatCount,
  formatNumber,
} from "./dom.js";
import { TONES, findProblems } from "./problems.js";
import { getSelected } from "./selection.js";
import { countRobots, getCurrentValue } from "./site_model.js";

/**
 * Drops the rest of the current selection.
 * @param {string} site
 * @param {Query} selection
 */
function makeSiteFragment(site, selection = {}) {
  return `#${new URLSearchParams({ site, ...selection })}`;
}

/** @param {Problem[]} problems The most severe first. */
function getTone(problems) {
  return problems.length > 0 ? problems[0].tone : "good";
}

/** @param {Problem[]} problems */
function createHealthLabel(problems) {
  const count = problems.filter(({ tone }) => tone !== "unknown").length;
  const otherText = problems.length > 0 ? "unknown" : "ok";
  return createLabel(getTone(problems), count > 0 ? formatCount(count, "problem") : otherText);
}

/** @param {Site[]} sites */
export function renderSiteLinks(sites) {
  /** @type {(name: string | null, ...children: Content[]) => Element} */
  const createButton = (name, ...children) => createElement("a", {
    href: name === null ? "#" : makeSiteFragment(name), title: name, "data-key": name,
    "aria-current": name === getSelected("site") ? "true" : null,
  }, createElement("b", {}, name || "All sites"), ...children);
  return [createButton(null),
    ...sites.map((site) => createButton(site.name, createHealthLabel(findProblems(site))))];
}

/** @param {Site} site */
export function renderProblems(site) {
  return findProblems(site).map(({ key, tone, text, advice, selection }) =>
    createElement(selection ? "a" : "p", {
      class: `problem ${tone}`, "data-key": key,
      href: selection ? makeSiteFragment(site.name, selection) : null,
    }, createElement("b", {}, text), " ", createElement("span", {}, advice)));
}

/** @param {Site} site */
function createSiteCard(site) {
  const status = getCurrentValue(site.status);
  return createElement("section", { class: "panel", "data-key": site.name },
    createElement("h2", { class: "links" },
      createElement("a", { href: makeSiteFragment(site.name) }, site.name),
      createHealthLabel(findProblems(site))),
    status === null ? "" : createNote(`${formatNumber(status.robots.cloud)} of ` +
      `${formatCount(countRobots(status.robots), "arm")} under cloud control, ` +
      (site.today === null ? "" : `${formatCount(site.today.picked, "pick")} today, `) +
      `${formatCount(status.tasks.queued, "task")} queued.`),
    ...renderProblems(site));
}

/** @param {Site[]} sites */
function createFleetTiles(sites) {
  const statuses = sites.flatMap((site) => getCurrentValue(site.status) || []);
  if (statuses.length === 0) {
    return [];
  }
  /** @type {(getCount: (status: SiteStatus) => number) => string} */
  const formatSum = (getCount) =>
    formatNumber(statuses.reduce((sum, status) => sum + getCount(status), 0));
  const brains = statuses.flatMap((status) => status.brains);
  const brainCount = new Set(brains.map(({ id }) => id)).size;
  const unavailableCount =
    new Set(brains.filter(({ state }) => state !== "serving").map(({ id }) => id)).size;
  const days = sites.filter((site) => getCurrentValue(site.status))
    .flatMap(({ today }) => today || []);
  return [
    createElement("div", { class: "tiles" },
      createTile("Cloud control", `${formatSum(({ robots }) => robots.cloud)} / ` +
        formatSum(({ robots }) => countRobots(robots))),
      createTile("Brains serving", `${brainCount - unavailableCount} / ${brainCount}`,
        unavailableCount > 0 ? "bad" : null),
      createTile("Picks today", days.length < statuses.length
        ? "unknown" : formatNumber(days.reduce((sum, day) => sum + day.picked, 0))),
      createTile("Tasks queued", formatSum(({ tasks }) => tasks.queued)),
      createTile("In doubt", formatSum(({ tasks }) => tasks.in_doubt))),
    ...statuses.length === sites.length ? [] : [createNote(
      `These totals omit ${formatCount(sites.length - statuses.length, "site")} without data.`)],
  ];
}

/** @param {Site[]} sites */
export function renderFleet(sites) {
  const tones = sites.map((site) => getTone(findProblems(site)));
  return [...createFleetTiles(sites),
    ...TONES.flatMap((tone) => sites.filter((_, index) => tones[index] === tone))
      .map(createSiteCard)];
}

/**
 * Says that the serving brain does not answer, and links to the others.
 * @param {Resource<Access>} access
 * @param {Site[]} sites
 */
export function renderConnectionError({ value, updateTime }, sites) {
  const lostIds = sites.flatMap((site) => site.status.value?.brains || [])
    .filter(({ state }) => state === "lost").map(({ id }) => id);
  const links = (value?.brains || []).filter((brain) => brain.api_address !== location.host)
    .map(({ id, api_address: address }) => createElement("a",
      { href: `${location.protocol}//${address}/${location.hash}` },
      `brain ${id}${lostIds.includes(id) ? " (was lost)" : ""}`));
  return [
    createElement("b", { class: "bad" }, "This brain does not answer. "),
    createElement("span", {}, `The figures below are from ${formatClock(updateTime)}.`),
    createRow(links.length > 0 ? ["Open the dashboard on:", ...links] : []),
  ];
}

// Derives what is wrong with a site, and what to do about it. docs/runbook.md has the full steps.

import { formatCount, formatName, formatNumber, formatRate } from "./dom.js";
import {
  MIN_SAMPLE_COUNT, computeLinkCost, countRobots, getBrainCondition, getCurrentValue,
  isReplicaReady,
} from "./site_model.js";

// The most severe is first.
export const TONES = ["bad", "warning", "unknown", "good"];
const RUNNING_ROLES = ["leader", "follower", "candidate", "recovering"];
const MAX_LISTED_NAME_COUNT = 8;
const MAX_CONGESTION_PROBLEM_COUNT = 3;
/** @type {[string, Problem["tone"], string][]} */
const BRAIN_ADVICE = [
  ["lost", "bad", "Arms move to other brains. Check the host, its network and its service."],
  ["policy too slow", "bad", "Raise horizon_ms, or use a faster policy."],
  ["not ready", "warning", "If this lasts, read the brain's log and restart its policy server."],
  ["overloaded", "warning", "Arms get a lower rate or are sent local. Start or add brains."],
  ["draining", "warning", "After the maintenance, run: fleetbrain brain resume"],
];

/**
 * @param {string} noun
 * @param {(string | number)[]} names Not empty.
 */
function formatNames(noun, names) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  return `${noun}${names.length > 1 ? "s" : ""} ` +
    names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") +
    (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/**
 * @param {LedgerStatus} ledger
 * @returns {Problem[]}
 */
function findLedgerProblems({ leader, members, replicas }) {
  const readyCount = replicas.filter(isReplicaReady).length;
  // A replica that restarts has no vote until enough others answer, so a running one must stay up.
  const [runningIds, downIds] = [true, false].map((isRunning) => replicas
    .filter(({ role }) => RUNNING_ROLES.includes(role) === isRunning).map(({ brain }) => brain));
  const stalledIds = replicas
    .filter(({ role, healthy }) => isReplicaReady({ role }) && healthy === false)
    .map(({ brain }) => brain);
  if (leader !== null && (stalledIds.includes(leader) ||
      2 * members.filter((id) => stalledIds.includes(id)).length >= members.length)) {
    return [{
      key: "replicas", tone: "bad", selection: { panel: "ledger" },
      text: "The ledger cannot commit.",
      advice: "No pick can start. Check the disks and the network of " +
        `${formatNames("brain", stalledIds)}.`,
    }];
  }
  return readyCount === replicas.length ? [] : [{
    key: "replicas", tone: "warning", selection: { panel: "ledger" },
    text: leader === null
      ? `The ledger has ${runningIds.length} of ${replicas.length} replicas running.`
      : `The ledger has ${readyCount} of ${replicas.length} replicas ready.`,
    advice: "Picking stops without a majority." +
      (downIds.length > 0 ? ` Start or repair ${formatNames("brain", downIds)}.` : "") +
      (runningIds.length > 0 ? ` Do not restart ${formatNames("brain", runningIds)}.` : ""),
  }];
}

/**
 * @param {NonNullable<SiteStatus["hold"]>} hold
 * @returns {Problem}
 */
function describeHold({ detail, robots }) {
  const lists = [...new Set(robots.map(({ reason }) => reason))].map((reason) => {
    const ids = robots.filter((robot) => robot.reason === reason).map(({ id }) => id);
    return `${formatNames("Arm", ids)}: ${formatName(reason)}.`;
  });
  return { key: "hold", tone: "bad", text: "On hold:", advice: [`${detail}.`, ...lists].join(" ") };
}

/**
 * @param {SiteStatus} status
 * @returns {Problem[]}
 */
function findBrainProblems({ brains }) {
  return BRAIN_ADVICE.flatMap(([condition, tone, advice]) => {
    const ids = brains.filter((brain) => getBrainCondition(brain) === condition)
      .map(({ id }) => id);
    return ids.length === 0 ? [] : [{
      key: condition, tone, advice, selection: { panel: "brains" },
      text: `${formatNames("Brain", ids)}: ${condition} (${ids.length} of ${brains.length}).`,
    }];
  });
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

/**
 * @param {SiteStatus} status
 * @returns {Problem[]}
 */
function findCongestionProblems(status) {
  /** @type {Problem[]} */
  const problems = status.access_points
    .flatMap(({ name, link }) => link && computeLinkCost(link) > 0 ? [{ name, link }] : [])
    .sort((left, right) => computeLinkCost(right.link) - computeLinkCost(left.link))
    .map(({ name, link }) => ({
      key: `link ${name}`, tone: link.degradation === "shedding" ? "bad" : "warning",
      text: `Access point ${name || "unknown"} congested: ${describeLinkCost(link)}`,
      advice: "Look for interference, or move arms to another access point.",
      selection: { access_point: name, panel: "robots" },
    }));
  const omittedCount = problems.splice(MAX_CONGESTION_PROBLEM_COUNT).length;
  return omittedCount === 0 ? problems : [...problems, {
    key: "links", tone: "warning", advice: "",
    text: `${formatCount(omittedCount, "more access point")} congested.`,
    selection: { expanded: "access_points", panel: "access-points" },
  }];
}

/**
 * Returns no problem if `count` is 0.
 * @param {number} count
 * @param {string} noun
 * @param {Omit<Problem, "key">} problem Its text continues the count and the noun.
 * @returns {Problem[]}
 */
function describeCount(count, noun, problem) {
  return count === 0
    ? [] : [{ ...problem, key: problem.text, text: `${formatCount(count, noun)} ${problem.text}` }];
}

/** @param {SiteStatus} status */
function findRobotProblems(status) {
  const offlineNames = status.access_points.filter(({ name, robots }) => name !== "" &&
    robots.offline > 1 && robots.offline + robots.disabled === countRobots(robots))
    .map(({ name }) => name);
  return [
    ...describeCount(status.robots.offline, "arm", {
      tone: offlineNames.length > 0 ? "bad" : "warning", text: "offline.",
      advice: offlineNames.length > 0
        ? `No arm reports through ${formatNames("access point", offlineNames)}. ` +
          "Check the power and the network there."
        : "Check the power and the Wi-Fi. Disable an arm that is retired.",
      selection: { mode: "offline", panel: "robots" },
    }),
    ...describeCount(countRobots(status.robots, ["starting", "no_reply", "refused"]), "arm", {
      tone: "warning", text: "online without cloud control.",
      advice: "Open an arm to see why.", selection: { mode: "local", panel: "robots" },
    }),
    ...describeCount(status.history.length < MIN_SAMPLE_COUNT ? 0 : status.robots.unknown, "arm", {
      tone: "warning", text: "enrolled, and never online.", selection: { panel: "robots" },
      advice: "Check the credentials and the network. Disable an arm that is not in use.",
    }),
    ...describeCount(status.quarantined_robots, "arm", {
      tone: "bad", text: "quarantined.", selection: { mode: "quarantined", panel: "robots" },
      advice: "Repair the sensors or the policy, then run: fleetbrain robot release",
    }),
    ...describeCount(status.suspended_robots, "arm", {
      tone: "bad", text: "suspended.", selection: { mode: "suspended", panel: "robots" },
      advice: "Inspect the gripper and the camera, then run: fleetbrain robot release",
    }),
  ];
}

/** @param {SiteStatus} status */
function describeUnassignableTasks({ unassignable: [largest] }) {
  if (largest === undefined) {
    return "";
  }
  const { robot, labels, reason, tasks } = largest;
  return `The largest set, ${formatCount(tasks, "task")}, needs ` +
    `${[...robot === null ? [] : [`arm ${robot}`], ...labels].join(", ")} ` +
    `(${formatName(reason)}). Provide such an arm, or cancel.`;
}

/**
 * @param {Site} site
 * @param {SiteStatus} status
 */
function findTaskProblems({ today, hasRecentAlarm }, status) {
  return [
    ...describeCount(hasRecentAlarm ? status.alarms : 0, "task", {
      tone: "bad", text: "with an alarm.", selection: { state: "alarm", panel: "tasks" },
      advice: "An item may have moved twice, or not at all. Count the stock.",
    }),
    ...describeCount(status.tasks.in_doubt, "task", {
      tone: "warning", text: "in doubt.", selection: { state: "in_doubt", panel: "tasks" },
      advice: "Bring the arm back online, or look at the item and settle the task.",
    }),
    ...describeCount(Math.min(today?.failed || 0, status.tasks.failed), "task", {
      tone: "warning", text: "failed today.", selection: { state: "failed", panel: "tasks" },
      advice: "Correct the bin or the payload, then retry. One settled as failed needs a new id.",
    }),
    ...describeCount(status.unassignable_tasks, "task", {
      tone: "warning", text: "that no arm can take.",
      advice: describeUnassignableTasks(status),
      selection: { state: "queued", panel: "tasks" },
    }),
  ];
}

/**
 * @param {Site} site
 * @returns {Problem[]}
 */
function findStatusProblems(site) {
  const status = getCurrentValue(site.status);
  if (site.status.error?.status === 503) {
    return [{
      key: "leader", tone: "bad", text: site.status.error.message,
      advice: "No pick can start. Start the replicas that are down, and check their network.",
      selection: { panel: "ledger" },
    }];
  }
  if (status === null) {
    return [{
      key: "unknown", tone: "unknown", text: "The site's current state is unknown.",
      advice: site.status.error?.message || "Waiting for an answer.",
    }];
  }
  const problems = [...findBrainProblems(status), ...findCongestionProblems(status),
    ...findRobotProblems(status), ...findTaskProblems(site, status)];
  if (status.hold) {
    problems.unshift(describeHold(status.hold));
  }
  if (status.history.length < MIN_SAMPLE_COUNT) {
    problems.push({
      key: "new leader", tone: "unknown", text: "The ledger has a new leader.",
      advice: "The figures of arms and brains are incomplete for a few seconds.",
    });
  }
  return problems;
}

/**
 * Returns the most severe first.
 * @param {Site} site
 */
export function findProblems(site) {
  const problems = findStatusProblems(site);
  const ledger = getCurrentValue(site.ledger);
  if (ledger !== null) {
    problems.push(...findLedgerProblems(ledger));
  } else if (problems.length === 0) {
    problems.push(
      { key: "replicas", tone: "unknown", text: "The ledger's state is unknown.", advice: "" });
  }
  return problems.sort((left, right) => TONES.indexOf(left.tone) - TONES.indexOf(right.tone));
}

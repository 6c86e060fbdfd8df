// Derives what is wrong with a site, and what to do about it. docs/operations/runbook.md has the
// full steps.

import { formatCount, formatName, formatNames, formatNumber, formatRate } from "./dom.js";
import { adviseOnFailedTasks } from "./failure_advice.js";
import {
  MIN_SAMPLE_COUNT, RECENT_SAMPLE_COUNT, computeLinkCost, countRobots, getBrainCondition,
  getCurrentValue, isReplicaReady, readTimings,
} from "./site_model.js";
import { findMainCause, findPool } from "./timing_model.js";

// The most severe is first.
export const TONES = ["bad", "warning", "unknown", "good"];
const RUNNING_ROLES = ["leader", "follower", "candidate", "recovering"];
const MAX_CONGESTION_PROBLEM_COUNT = 3;
// Shares of the online arms' ticks. Roaming gaps stay below the first.
const FALLBACK_WARNING_SHARE = 0.02;
const FALLBACK_BAD_SHARE = 0.1;
// Of the horizon. Chunks of a lower latency overlap enough to cover the loss of one.
const MIN_HARMFUL_LATENCY = 0.25;
/** @type {[string, Problem["tone"], string][]} */
const BRAIN_ADVICE = [
  ["lost", "bad", "Arms move to other brains. Check the host, its network and its service."],
  ["policy too slow", "bad", "Raise horizon_ms, or use a faster policy."],
  ["not ready", "warning", "If this lasts, read the brain's log and restart its policy server."],
  ["overloaded", "warning", "Arms get a lower rate or are sent local. Start or add brains."],
  ["draining", "warning", "After the maintenance, run: fleetbrain brain resume"],
];

/**
 * @param {LedgerStatus["replicas"]} replicas
 * @param {number} runningCount
 * @param {string} advice
 * @returns {Problem}
 */
function describeMissingLeader(replicas, runningCount, advice) {
  const recoveringIds =
    replicas.filter(({ role }) => role === "recovering").map(({ brain }) => brain);
  const voterCount = runningCount - recoveringIds.length;
  let text = `The ledger has no majority: ${runningCount} of ${replicas.length} replicas running.`;
  if (2 * voterCount > replicas.length) {
    text = "The ledger has enough voters, but they have elected no leader. If this lasts, check " +
      "the network between the brains, and their disks.";
  } else if (recoveringIds.length > 0) {
    text = `The ledger has no majority: ${voterCount} of ${replicas.length} replicas can vote. ` +
      `${formatNames("Brain", recoveringIds)}: no vote since a restart, until others answer.`;
  }
  return { key: "replicas", tone: "bad", selection: { panel: "ledger" }, text, advice };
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
  const advice = "Picking stops without a majority." +
    (downIds.length > 0 ? ` Start or repair ${formatNames("brain", downIds)}.` : "") +
    (runningIds.length > 0 ? ` Do not restart ${formatNames("brain", runningIds)}.` : "");
  if (leader === null) {
    return [describeMissingLeader(replicas, runningIds.length, advice)];
  }
  return readyCount === replicas.length ? [] : [{
    key: "replicas", tone: "warning", selection: { panel: "ledger" }, advice,
    text: `The ledger has ${readyCount} of ${replicas.length} replicas ready.`,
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
function findInterfaceProblems({ access_points: accessPoints }) {
  /** @type {(key: "backup_robots" | "unprotected_robots") => number} */
  const sumLinks = (key) => accessPoints.reduce((sum, { link }) => sum + (link?.[key] ?? 0), 0);
  const backupCount = sumLinks("backup_robots");
  // Roaming keeps a few arms of a large cell on their backup at any time.
  const failedAccessPoints = accessPoints.filter(({ robots, link }) =>
    10 * (link?.backup_robots ?? 0) > countRobots(robots));
  const names = failedAccessPoints.map(({ name }) => name || "unknown");
  return names.length > 0
    ? describeCount(backupCount, "arm", {
      tone: "warning", text: "on a backup interface.",
      advice: `Check ${formatNames("access point", names)}.`,
      selection: { access_point: failedAccessPoints[0].name, panel: "robots" },
    })
    : describeCount(Math.max(sumLinks("unprotected_robots") - backupCount, 0), "arm", {
      tone: "warning", text: "without a working backup interface.",
      advice: "Check their second radio, its route and its byte budget.",
      selection: { panel: "robots" },
    });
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
    ...findInterfaceProblems(status),
    ...describeCount(countRobots(status.robots, ["starting", "no_reply", "refused"]), "arm", {
      tone: "warning", text: "online without cloud control.",
      advice: "Open an arm to see why.", selection: { mode: "local", panel: "robots" },
    }),
    ...describeCount(status.history.length < MIN_SAMPLE_COUNT ? 0 : status.robots.unknown, "arm", {
      tone: "warning", text: "enrolled, and never online.", selection: { panel: "robots" },
      advice: "Check the credentials and the network. Disable an arm that is not in use.",
    }),
    ...describeCount(status.robots_needing_help, "arm", {
      tone: "bad", text: "in need of help.", selection: { mode: "needs_help", panel: "robots" },
      advice: "An attempt has run far longer than usual, or its policy has asked. Look at the arm.",
    }),
    ...describeCount(status.robots.taken_over || 0, "arm", {
      tone: "warning", text: "taken over.", selection: { mode: "taken_over", panel: "robots" },
      advice: "It stays with its operator until a release, or: fleetbrain robot end-takeover",
    }),
    ...describeCount(status.paused_robots, "arm", {
      tone: "warning", text: "paused.", selection: { mode: "paused", panel: "robots" },
      advice: "To give an arm tasks again, run: fleetbrain robot resume",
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

/**
 * @param {string} site
 * @param {SiteStatus} status
 * @returns {Problem[]}
 */
function findFallbackProblems(site, { history }) {
  const samples = history.slice(-RECENT_SAMPLE_COUNT);
  const share = samples.reduce((sum, sample) => sum + sample.fallback_ticks, 0) /
    Math.max(samples.reduce((sum, sample) => sum + sample.ticks, 0), 1);
  if (share < FALLBACK_WARNING_SHARE) {
    return [];
  }
  // An arm also falls back while its chunks are fast, if they are lost or its brain refuses it.
  const siteTimings = readTimings(site).value;
  const slowRobot = siteTimings?.slowest_robots.find((robot) => robot.timings.fallback_ms > 0 &&
    (robot.timings.parts.latency?.p90_ms || 0) >
      MIN_HARMFUL_LATENCY * (findPool(siteTimings, robot)?.horizon_ms || 0));
  const cause = slowRobot && findMainCause(slowRobot.timings.parts, "p90_ms");
  return [{
    key: "fallback", tone: share < FALLBACK_BAD_SHARE ? "warning" : "bad",
    text: `Online arms are in fallback for ${Math.round(100 * share)}% of their ticks.`,
    advice: slowRobot && cause
      ? `Arm ${slowRobot.id} waits ${formatNumber(cause.durationMs)} ms for ${cause.name}. ` +
        cause.advice
      : "Open an arm to see why.",
    selection: { panel: "slowest-robots" },
  }];
}

/**
 * @param {SiteStatus} status
 * @returns {Problem[]}
 */
function findStandstillProblems(status) {
  const { robots, tasks, history, hold } = status;
  if (hold || history.length < MIN_SAMPLE_COUNT) {
    return [];
  }
  const waitingText = tasks.queued > 0 ? `, and ${formatCount(tasks.queued, "task")} queued` : "";
  if (robots.cloud === 0 && (tasks.queued > 0 || countRobots(robots) > robots.disabled)) {
    const counts = Object.entries(robots).filter(([, count]) => count > 0)
      .map(([mode, count]) => `${formatNumber(count)} ${formatName(mode)}`);
    return [{
      key: "standstill", tone: "bad", text: `No arm under cloud control${waitingText}.`,
      advice: (counts.length > 0 ? `Arms: ${counts.join(", ")}.` : "No arm is enrolled.") +
        (robots.disabled > 0 ? " To enable one again, run: fleetbrain robot enroll" : ""),
      selection: { panel: "robots" },
    }];
  }
  const samples = history.slice(-RECENT_SAMPLE_COUNT);
  const isStill = samples.length === RECENT_SAMPLE_COUNT && tasks.assigned + tasks.started === 0 &&
    samples.every(({ queued_tasks: queuedCount, picked_tasks: pickedCount }) =>
      (queuedCount || 0) > 0 && pickedCount === tasks.picked);
  const hasEligibleTask = tasks.queued > status.unassignable_tasks + status.retrying_tasks;
  return isStill && (hasEligibleTask || status.suspended_robots >= robots.cloud) ? [{
    key: "standstill", tone: "bad", text: `No arm at work${waitingText}.`,
    advice: "Check that the arms are not paused or suspended, and that they accept tasks.",
    selection: { panel: "robots" },
  }] : [];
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
function findTaskProblems({ name, today, hasRecentAlarm }, status) {
  const failedCount = Math.min(today?.failed || 0, status.tasks.failed);
  return [
    ...describeCount(hasRecentAlarm ? status.alarms : 0, "task", {
      tone: "bad", text: "with an alarm.", selection: { state: "alarm", panel: "tasks" },
      advice: "An item may have moved twice, or not at all. Count the stock.",
    }),
    ...describeCount(status.tasks.in_doubt, "task", {
      tone: "warning", text: "in doubt.", selection: { state: "in_doubt", panel: "tasks" },
      advice: "Bring the arm back online, or look at the item and settle the task.",
    }),
    ...describeCount(failedCount, "task", {
      tone: "warning", text: "failed today.", selection: { state: "failed", panel: "tasks" },
      advice: failedCount > 0 ? adviseOnFailedTasks(name) : "",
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
  const problems = [...findStandstillProblems(status), ...findBrainProblems(status),
    ...findCongestionProblems(status), ...findFallbackProblems(site.name, status),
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

import { hasMember } from "./decode.js";
import { formatDateTime, formatDuration, formatInteger, formatNames } from "./format.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @typedef {{severity: "warning" | "bad", label: string, title: string, detail: string, isOutdated?: boolean}} Alert
 *   `isOutdated` is set if the latest prices on the page must not be taken as current.
 */

const MIN_OVERDUE_MS = 1000;
const MAX_OVERDUE_MS = 5000;

/** Returns the smallest weight above two thirds. @param {number} totalWeight */
const computeQuorum = (totalWeight) => Number((2n * BigInt(totalWeight)) / 3n) + 1;

/** @param {{weight: number}[]} members */
export const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/**
 * Finds the weight that can fail before a pair loses its price. The counted members' weight would overstate it,
 * because a member whose sources are broken is counted and abstains.
 * @param {Snapshot} snapshot
 */
export function assessMargin({ results, committee: { members, pairs } }) {
  const totalWeight = sumWeights(members);
  const quorum = computeQuorum(totalWeight);
  const weights = results.map((result) => result?.countedWeight ?? 0);
  const leastWeight = Math.min(...weights);
  const spareWeight = leastWeight - quorum;
  const weakestPairs = pairs.filter((_, index) => weights[index] === leastWeight);
  const isLow = spareWeight < Math.max(totalWeight / 10, ...members.map((member) => member.weight));
  const unpricedPairs = leastWeight === 0 ? weakestPairs : [];
  /** @type {"good" | Alert["severity"]} */
  const severity = unpricedPairs.length > pairs.length / 10 ? "bad" : isLow ? "warning" : "good";
  return { totalWeight, quorum, leastWeight, spareWeight, weakestPairs, unpricedPairs, severity };
}

/** @param {Snapshot} snapshot @returns {Alert | undefined} */
function checkPairs(snapshot) {
  const { totalWeight, quorum, leastWeight, spareWeight, weakestPairs, unpricedPairs, severity } = assessMargin(snapshot);
  if (severity === "good") return undefined;
  const pairCount = snapshot.results.length;
  const share = `${formatInteger(weakestPairs.length)} of ${formatInteger(pairCount)} pairs`;
  const names = weakestPairs.length < pairCount ? `: ${formatNames(weakestPairs)}` : "";
  if (unpricedPairs.length > 0) {
    const detail = `Their reports have less than the quorum weight of ${formatInteger(quorum)}${names}.`;
    return { severity, label: "Unpriced pairs", title: `No price for ${share}.`, detail };
  }
  return {
    severity,
    label: "At risk",
    title: spareWeight === 0 ? "No weight is spare." : `Only weight ${formatInteger(spareWeight)} is spare.`,
    detail: `The quorum is ${formatInteger(quorum)} of ${formatInteger(totalWeight)}, and weight ${formatInteger(leastWeight)} priced ${share}${names}.`,
  };
}

/** Uses the node's clock, so that a wrong browser clock hides nothing. @param {Status} status @returns {Alert | undefined} */
function checkProgress(status) {
  if (status.latest_round === 0)
    return { severity: "warning", label: "No round", title: "This node has no round yet.", detail: "" };
  const nextRound = status.latest_round + 1;
  const delayMs = status.time_ms - status.clock_offset_ms - (status.genesis_time_ms + nextRound * status.period_ms);
  const isOverdue = delayMs > Math.min(Math.max(status.period_ms / 2, MIN_OVERDUE_MS), MAX_OVERDUE_MS);
  const overdue = isOverdue ? `Round ${formatInteger(nextRound)} is overdue by ${formatDuration(delayMs)}.` : "";
  const detail = `The latest round is ${formatInteger(status.latest_round)}, of ${formatDateTime(status.latest_timestamp_ms)}.`;
  if (status.stale)
    return { severity: "bad", label: "Stale", title: "Prices are stale.", detail: `${detail} ${overdue}`, isOutdated: true };
  return isOverdue ? { severity: "warning", label: "Overdue", title: overdue, detail } : undefined;
}

/** @param {Status} status @returns {Alert | undefined} */
function checkConnectivity({ connected_weight, total_weight, needed_weight, missing_members }) {
  if (needed_weight === 0) return undefined;
  return {
    severity: "bad",
    label: "No quorum",
    title: `No quorum: weight ${formatInteger(connected_weight)} of ${formatInteger(total_weight)} is connected, and ${formatInteger(needed_weight)} more is needed.`,
    detail: `Not connected: ${missing_members.join(", ")}.`,
    isOutdated: true,
  };
}

/** @param {string | undefined} name Undefined outside the committee. @param {Snapshot} snapshot @param {Snapshot | undefined} revealSnapshot @returns {Alert | undefined} */
function checkOwnReport(name, snapshot, revealSnapshot) {
  /** @param {Snapshot} source */
  const findIndex = (source) => source.committee.members.findIndex((member) => member.name === name);
  const index = findIndex(snapshot);
  const alert = { label: "Not counted", title: `${name ?? "This validator"} is not counted.` };
  if (index < 0) return { ...alert, severity: "warning", detail: "It is not a member of the committee." };
  if (!hasMember(snapshot.counted, index)) {
    const missingPart = hasMember(snapshot.sealed, index) ? "reveal" : "commit";
    return { ...alert, severity: "bad", detail: `Round ${formatInteger(snapshot.round)} lacks its ${missingPart}.` };
  }
  const codes = revealSnapshot?.reveals?.get(findIndex(revealSnapshot));
  const abstainedPairs = revealSnapshot?.committee.pairs.filter((_, pairIndex) => codes?.[pairIndex] === 0) ?? [];
  if (codes === undefined || abstainedPairs.length === 0) return undefined;
  if (abstainedPairs.length === codes.length)
    return { ...alert, severity: "bad", detail: "It abstained on every pair: check its sources." };
  const title = `${name} abstained on ${formatInteger(abstainedPairs.length)} of ${formatInteger(codes.length)} pairs.`;
  return { severity: "warning", label: "Abstaining", title, detail: `Check its sources for ${formatNames(abstainedPairs)}.` };
}

/** @param {Status} status @returns {Alert | undefined} */
function checkFork({ fork_round }) {
  if (!fork_round) return undefined;
  const title = `The chain has forked at round ${formatInteger(fork_round)}.`;
  return { severity: "bad", label: "Fork", title, detail: "Trust no price. /v1/forks has both certificates.", isOutdated: true };
}

/** @param {Status} status @returns {Alert | undefined} */
function checkNodeState({ state, wait_reason: detail = "" }) {
  if (state === "syncing") return { severity: "warning", label: "Syncing", title: "This node is catching up.", detail };
  return detail ? { severity: "warning", label: "Waiting", title: "This node is waiting:", detail } : undefined;
}

/**
 * Returns everything that is wrong now, the most severe first.
 * @param {Status} status
 * @param {Snapshot | undefined} snapshot The latest round.
 * @param {Snapshot | undefined} revealSnapshot A recent round with its reveals.
 */
export function listAlerts(status, snapshot, revealSnapshot) {
  return [
    checkFork(status),
    checkConnectivity(status),
    checkProgress(status),
    checkNodeState(status),
    snapshot && checkPairs(snapshot),
    snapshot && status.role === "validator" ? checkOwnReport(status.member_name, snapshot, revealSnapshot) : undefined,
  ]
    .filter((alert) => alert !== undefined)
    .sort((left, right) => Number(right.severity === "bad") - Number(left.severity === "bad"));
}

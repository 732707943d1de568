import { formatDateTime, formatDuration, formatInteger, formatNames } from "./format.js";
import { assessCoverage, assessMargin, listCountedMembers } from "./margin.js";
import { judgeOwnReport } from "./report.js";
import { groupByReason } from "./results.js";

/**
 * @import { Restart, Snapshot, Status } from "./api.js"
 * @import { NodeState } from "./node-state.js"
 * @typedef {{severity: "warning" | "bad", label: string, title: string, detail: string, isOutdated?: boolean}} Alert
 *   `isOutdated` is set if the latest prices on the page must not be taken as current.
 */

const MIN_OVERDUE_MS = 1000;
const MAX_OVERDUE_MS = 5000;
const TRUNCATION_ALERT_DURATION_MS = 86_400_000;

/** @param {number} count @param {Snapshot} snapshot */
const formatPairShare = (count, { results }) => `${formatInteger(count)} of ${formatInteger(results.length)} pairs`;

/** @param {Snapshot} snapshot @returns {Alert | undefined} */
function checkCoverage(snapshot) {
  const { failedPairs, severity } = assessCoverage(snapshot);
  if (failedPairs.length === 0) return undefined;
  const groups = groupByReason(failedPairs).map(
    ([label, results]) => `${label}: ${formatNames(results.map(({ pair }) => pair))}.`,
  );
  const title = `No price for ${formatPairShare(failedPairs.length, snapshot)}.`;
  return { severity, label: "Unpriced pairs", title, detail: groups.join(" ") };
}

/** @param {Snapshot} snapshot @param {Status} status @param {Snapshot | undefined} revealed @returns {Alert | undefined} */
function checkMargin(snapshot, status, revealed) {
  const margin = assessMargin(snapshot, status, revealed);
  const { totalWeight, quorum, leastWeight, spareWeight, weakestPairs, missingNames, severity } = margin;
  // checkConnectivity reports a lost quorum.
  if (severity === "good" || status.needed_weight > 0) return undefined;

  const pricedCount = snapshot.results.filter(({ price }) => price).length;
  const names = weakestPairs.length < pricedCount ? `: ${formatNames(weakestPairs)}` : "";
  const outcome = weakestPairs.length > 0 ? `priced ${formatPairShare(weakestPairs.length, snapshot)}${names}` : "was counted";
  const weights = `The quorum is ${formatInteger(quorum)} of ${formatInteger(totalWeight)}, and weight ${formatInteger(leastWeight)}`;
  const connections = missingNames.length > 0 ? ` Not connected now: ${formatNames(missingNames)}.` : "";
  // A gateway may know no connections, and a paused member stays connected for a while.
  const knownNames = new Set([...listCountedMembers(snapshot).map(({ name }) => name), ...missingNames]);
  const uncountedNames = snapshot.committee.members.map(({ name }) => name).filter((name) => !knownNames.has(name));
  const uncounted = uncountedNames.length > 0 ? ` Not counted: ${formatNames(uncountedNames)}.` : "";
  return {
    severity,
    label: "At risk",
    title: spareWeight <= 0 ? "No weight is spare." : `Only weight ${formatInteger(spareWeight)} is spare.`,
    detail: `${weights} ${outcome}.${connections}${uncounted}`,
  };
}

/** @param {Pick<Snapshot, "round" | "timestampMs">} snapshot @param {number} timeMs @param {Status} status */
export function isStaleAt({ round, timestampMs }, timeMs, { genesis_time_ms, period_ms, max_clock_skew_ms }) {
  return timeMs - Math.min(timestampMs, genesis_time_ms + round * period_ms) > 2 * period_ms + max_clock_skew_ms;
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
  // The flag is also set for a recent round, after a fork or a start. Those have alerts of their own.
  const isRecent = !isStaleAt({ round: status.latest_round, timestampMs: status.latest_timestamp_ms }, status.time_ms, status);
  if (status.stale && !(isRecent && (status.fork_round || status.state === "syncing")))
    return { severity: "bad", label: "Stale", title: "Prices are stale.", detail: `${detail} ${overdue}`, isOutdated: true };
  return isOverdue ? { severity: "warning", label: "Overdue", title: overdue, detail } : undefined;
}

/** @param {Status} status @returns {Alert | undefined} */
function checkConnectivity({ connected_weight, total_weight, needed_weight, missing_members }) {
  if (needed_weight === 0) return undefined;
  const share = `${formatInteger(connected_weight)} of ${formatInteger(total_weight)}`;
  return {
    severity: "bad",
    label: "No quorum",
    title: `No quorum: weight ${share} is connected, and ${formatInteger(needed_weight)} more is needed.`,
    detail: `Not connected: ${missing_members.join(", ")}.`,
    isOutdated: true,
  };
}

/** @param {Status} status @returns {Alert | undefined} */
function checkFork({ fork_round }) {
  if (!fork_round) return undefined;
  const title = `The chain has forked at round ${formatInteger(fork_round)}.`;
  return { severity: "bad", label: "Fork", title, detail: "Trust no price. /v1/forks has both certificates.", isOutdated: true };
}

/** @param {Status} status @param {Restart | undefined} restart The first after the last orphan. @returns {Alert | undefined} */
function checkTruncation({ last_orphan_round: lostRound, time_ms }, restart) {
  if (!lostRound || restart === undefined || time_ms - restart.timestamp_ms > TRUNCATION_ALERT_DURATION_MS) return undefined;
  const rounds = `${formatInteger(restart.previous_round + 1)} to ${formatInteger(lostRound)}`;
  const title = `The restart of round ${formatInteger(restart.incarnation)} has dropped the certified rounds ${rounds}.`;
  return {
    severity: "warning",
    label: "Truncated",
    title,
    detail: "Review what was done with their prices. /v1/orphans has them.",
  };
}

/** @param {Status} status @returns {Alert | undefined} */
function checkNodeState({ role, state, stale, wait_reason: reason }) {
  const detail = reason ? `Cause: ${reason}.` : "";
  if (state === "syncing")
    return {
      severity: "warning",
      label: "Syncing",
      title: "This node may not have the latest round yet.",
      detail,
      isOutdated: stale,
    };
  if (!reason) return undefined;
  if (role !== "gateway") return { severity: "warning", label: "Waiting", title: "This node is waiting.", detail };
  return { severity: "bad", label: "No upstream", title: "This gateway receives no rounds.", detail, isOutdated: true };
}

/** @param {NodeState} node @returns {Alert | undefined} */
function checkRequests({ status, latest }) {
  const snapshot = latest.value;
  const detail = snapshot
    ? `The last round loaded is ${formatInteger(snapshot.round)}, of ${formatDateTime(snapshot.timestampMs)}.`
    : "";
  const alert = /** @type {const} */ ({ severity: "bad", detail, isOutdated: true });
  if (status.problem) return { ...alert, label: "Unreachable", title: `This node is unreachable: ${status.problem}.` };
  if (latest.problem) return { ...alert, label: "Not live", title: `The latest round did not load: ${latest.problem}.` };
  return undefined;
}

/**
 * Returns everything that is wrong now, the most severe first. While `isUpdating`, an alert may be missing.
 * @param {NodeState} node
 */
export function assessHealth(node) {
  const status = node.status.currentValue;
  const snapshot = node.currentSnapshot;
  const isValidator = status?.role === "validator";
  const ownReport = isValidator && snapshot ? judgeOwnReport(status, snapshot, node.reveals) : undefined;

  const statusAlerts = [checkFork, checkConnectivity, checkNodeState, checkProgress].map((check) => status && check(status));
  const alerts = [
    checkRequests(node),
    ...statusAlerts,
    status && snapshot && checkMargin(snapshot, status, node.reveals.value),
    snapshot && checkCoverage(snapshot),
    ...(ownReport?.alerts ?? []),
    status && checkTruncation(status, node.truncation.value),
  ]
    .filter((alert) => alert !== undefined)
    .sort((left, right) => Number(right.severity === "bad") - Number(left.severity === "bad"));

  const isOutdated = snapshot === undefined || alerts.some((alert) => alert.isOutdated);
  const confirmation = isOutdated ? undefined : ownReport?.confirmation;
  const isUpdating = snapshot === undefined || (isValidator && confirmation === undefined);
  return { alerts, confirmation, isUpdating, isOutdated };
}

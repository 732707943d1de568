import { hasMember } from "./decode.js";
import { formatDuration, formatInteger, formatSigned, formatTime, getElement, setText } from "./dom.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @typedef {{label: string, severity: "good" | "warning" | "bad", title?: string, detail?: string}} Health
 */

/** Returns the smallest weight above two thirds. @param {number} totalWeight */
const computeQuorum = (totalWeight) => Number((2n * BigInt(totalWeight)) / 3n) + 1;

/** @param {{weight: number}[]} members */
const sumWeights = (members) => members.reduce((sum, member) => sum + member.weight, 0);

/** @param {Status | undefined} status @param {Snapshot | undefined} snapshot @param {number} ageMs @param {boolean} isReachable @returns {Health} */
function assessHealth(status, snapshot, ageMs, isReachable) {
  const shown =
    snapshot &&
    `Showing round ${formatInteger(snapshot.round)} of ${new Date(snapshot.timestampMs).toISOString().slice(0, 10)} ${formatTime(snapshot.timestampMs)} UTC.`;
  if (!isReachable || status === undefined) {
    return {
      label: "Unreachable",
      severity: "bad",
      title: "This node is unreachable: prices are not live.",
      detail: shown ?? "",
    };
  }
  if (shown === undefined) {
    const title = status.latest_round === 0 ? "This node has no round yet." : "The latest round has not loaded yet.";
    return { label: "No round", severity: "warning", title };
  }
  // A gateway reports no connected weight.
  const hasLostQuorum = status.connected_weight > 0 && status.connected_weight < computeQuorum(status.total_weight);
  const connectivity = `This node is connected to weight ${formatInteger(status.connected_weight)} of ${formatInteger(status.total_weight)}.`;
  if (status.stale || ageMs > 2 * status.period_ms + status.max_clock_skew_ms) {
    let cause = "The network may be partitioned, or this node cut off from it.";
    if (hasLostQuorum) cause = connectivity;
    else if (status.state === "syncing") cause = "This node is catching up.";
    return { label: "Stale", severity: "bad", title: "Prices are stale.", detail: `${shown} ${cause}` };
  }
  if (hasLostQuorum)
    return { label: "No quorum", severity: "warning", title: "No quorum is connected.", detail: `${shown} ${connectivity}` };
  return { label: "Live", severity: "good" };
}

/**
 * @param {Status | undefined} status The last one received.
 * @param {Snapshot | undefined} snapshot
 * @param {number} nowMs The node's clock, so that a wrong browser clock cannot hide staleness.
 * @param {boolean} isReachable
 */
export function renderHealth(status, snapshot, nowMs, isReachable) {
  const ageMs = nowMs - (snapshot?.timestampMs ?? 0);
  const { label, severity, title = "", detail = "" } = assessHealth(status, snapshot, ageMs, isReachable);
  setText("health", label, `badge ${severity}`);
  setText("banner-title", title);
  setText("banner-detail", detail);
  Object.assign(getElement("banner", HTMLElement), { hidden: title === "", className: severity === "warning" ? severity : "" });
  document.body.classList.toggle("stale", severity === "bad");
  document.title = severity === "good" ? "Price oracle" : `${label} · Price oracle`;
  if (status !== undefined) setText("network", `${status.network_name} · ${status.period_ms / 1000} s rounds · ${status.state}`);
  if (snapshot !== undefined) setText("round-detail", `${formatTime(snapshot.timestampMs)} UTC · ${formatDuration(ageMs)} ago`);
}

/** @param {Snapshot} snapshot */
export function renderSummary({ round, results, counted, activationRound, committee: { members } }) {
  const countedMembers = members.filter((_, index) => hasMember(counted, index));
  const [countedWeight, totalWeight] = [sumWeights(countedMembers), sumWeights(members)];
  const quorum = computeQuorum(totalWeight);
  const margin = countedWeight - quorum;
  const severity = margin < 0 ? "bad" : margin < totalWeight / 10 ? "warning" : "good";
  const unpricedCount = results.filter((result) => result === undefined).length;

  setText("round", formatInteger(round));
  setText("priced", `${formatInteger(results.length - unpricedCount)} / ${formatInteger(results.length)}`);
  if (unpricedCount === 0) setText("priced-detail", "Every pair has a price", "muted");
  else setText("priced-detail", `${formatInteger(unpricedCount)} with no price`, "muted warning");
  setText("participation", `${formatInteger(countedMembers.length)} / ${formatInteger(members.length)}`);
  const share = (100 * countedWeight) / totalWeight;
  const change = activationRound > 0 ? ` · new committee at ${formatInteger(activationRound)}` : "";
  setText("participation-detail", `${share.toFixed(1)}% of the weight${change}`);
  const bar = getElement("counted-bar", HTMLElement);
  bar.className = severity;
  bar.style.width = `${share}%`;
  setText("margin", `${formatSigned((100 * margin) / totalWeight, 1)}%`, `figure ${severity}`);
  setText("margin-detail", `Weight ${formatInteger(countedWeight)}, quorum ${formatInteger(quorum)}`);
}

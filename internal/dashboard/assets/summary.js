import { hasMember } from "./decode.js";
import { getElement, setText, updateText } from "./dom.js";
import { formatDateTime, formatDuration, formatInteger, formatSigned } from "./format.js";
import { assessMargin, sumWeights } from "./health.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { Alert } from "./health.js"
 */

/** @param {Alert[]} alerts The most severe first. @param {"Live" | "Held" | "Updating"} mode The badge if there is no alert. */
export function renderHealth(alerts, mode) {
  const { label, severity } = alerts[0] ?? { label: mode, severity: mode === "Live" ? "good" : "" };
  setText("health", label, `badge ${severity}`);
  if (!document.hidden) document.title = label === "Live" ? "Price oracle" : `${label} · Price oracle`;
  const banner = getElement("banner", HTMLElement);
  while (banner.children.length > alerts.length) banner.lastElementChild?.remove();
  for (const [index, alert] of alerts.entries()) {
    const line = banner.children[index] ?? banner.appendChild(document.createElement("p"));
    line.className = alert.severity;
    updateText(line.children[0] ?? line.appendChild(document.createElement("strong")), alert.title);
    updateText(line.children[1] ?? line.appendChild(document.createElement("span")), ` ${alert.detail}`);
  }
}

/** @param {Status} status */
export function renderIdentity({ member_name, role, state, network_name, period_ms }) {
  setText("node-name", member_name ?? role);
  setText("network", `${network_name} · ${period_ms / 1000} s rounds${role === "gateway" ? "" : ` · ${state}`}`);
}

/** @param {Snapshot} snapshot @param {number | undefined} nowMs The node's clock, if it is known. */
export function renderSummary(snapshot, nowMs) {
  const { round, timestampMs, results, counted, activationRound, committee } = snapshot;
  const { totalWeight, quorum, leastWeight, spareWeight, unpricedPairs, severity } = assessMargin(snapshot);
  setText("round", formatInteger(round));
  setText("round-detail", formatDateTime(timestampMs) + (nowMs ? ` · ${formatDuration(nowMs - timestampMs)} ago` : ""));

  const unpricedCount = unpricedPairs.length;
  const pricedShare = `${formatInteger(results.length - unpricedCount)} / ${formatInteger(results.length)}`;
  setText("priced", pricedShare, unpricedCount > 0 ? `figure ${severity}` : "figure");
  setText("priced-detail", unpricedCount > 0 ? `${formatInteger(unpricedCount)} with no price` : "Every pair has a price");

  const countedMembers = committee.members.filter((_, index) => hasMember(counted, index));
  const countedShare = ((100 * sumWeights(countedMembers)) / totalWeight).toFixed(1);
  const change = activationRound > 0 ? ` · new committee at ${formatInteger(activationRound)}` : "";
  setText("participation", `${formatInteger(countedMembers.length)} / ${formatInteger(committee.members.length)}`);
  setText("participation-detail", `${countedShare}% of the weight${change}`);

  const margin = unpricedCount > 0 ? "None" : `${formatSigned((100 * spareWeight) / totalWeight, 1)}%`;
  const weight = unpricedCount > 0 ? "is below the" : `has weight ${formatInteger(leastWeight)},`;
  setText("margin", margin, `figure ${severity}`);
  setText("margin-detail", `Weakest pair ${weight} quorum ${formatInteger(quorum)}`);
  const bar = getElement("margin-bar", HTMLElement);
  bar.className = severity;
  bar.style.width = `${(100 * leastWeight) / totalWeight}%`;
}

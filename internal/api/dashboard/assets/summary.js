import { appendElement, getElement, setText, updateText } from "./dom.js";
import { formatDateTime, formatDuration, formatInteger, formatSigned } from "./format.js";
import { assessCoverage, assessMargin, listCountedMembers, sumWeights } from "./margin.js";
import { groupByReason } from "./results.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { assessHealth } from "./health.js"
 */

/** @param {ReturnType<typeof assessHealth>} health @param {boolean} isHeld */
export function renderHealth({ alerts, confirmation, isUpdating }, isHeld) {
  const mode = isUpdating ? "Updating" : isHeld ? "Held" : "Live";
  const { label, severity } = alerts[0] ?? { label: mode, severity: mode === "Live" ? "good" : "" };
  setText("health", label, `badge ${severity}`);
  if (!document.hidden) document.title = label === "Live" ? "Price oracle" : `${label} · Price oracle`;
  setText("own-report", confirmation ?? "");

  const banner = getElement("banner", HTMLElement);
  while (banner.children.length > alerts.length) banner.lastElementChild?.remove();
  for (const [index, alert] of alerts.entries()) {
    const line = banner.children[index] ?? appendElement(banner, "p");
    line.className = alert.severity;
    updateText(line.children[0] ?? appendElement(line, "strong"), alert.title);
    updateText(line.children[1] ?? appendElement(line, "span"), ` ${alert.detail}`);
  }
}

/** @param {Status} status */
export function renderIdentity({ member_name, role, state, network_name, period_ms }) {
  setText("node-name", member_name ?? role);
  setText("network", `${network_name} · ${period_ms / 1000} s rounds${role === "gateway" ? "" : ` · ${state}`}`);
}

/** @param {Snapshot} snapshot @returns {number} The number of firm prices. */
function renderCoverage(snapshot) {
  const { unpricedPairs, failedPairs, severity } = assessCoverage(snapshot);
  const pricedCount = snapshot.results.length - unpricedPairs.length;
  const share = `${formatInteger(pricedCount)} / ${formatInteger(snapshot.results.length)}`;
  setText("priced", share, failedPairs.length > 0 ? `figure ${severity}` : "figure");
  const counts = groupByReason(unpricedPairs).map(([label, { length }]) => `${label}: ${formatInteger(length)}`);
  setText("priced-detail", counts.join(" · ") || "Every pair has a firm price");
  return pricedCount;
}

/** @param {ReturnType<typeof assessMargin>} margin @param {boolean} hasPrice */
function renderMargin({ totalWeight, quorum, remainingWeight, missingNames, ...margin }, hasPrice) {
  const { spareWeight, severity } = hasPrice ? margin : { spareWeight: -quorum, severity: "bad" };
  setText("margin", spareWeight < 0 ? "None" : `${formatSigned((100 * spareWeight) / totalWeight, 1)}%`, `figure ${severity}`);
  const weight = remainingWeight < quorum ? "below" : `weight ${formatInteger(remainingWeight)},`;
  const detail = hasPrice ? `Weakest price: ${weight} quorum ${formatInteger(quorum)}` : "No pair has a firm price";
  setText("margin-detail", detail + (missingNames.length > 0 ? ` · ${formatInteger(missingNames.length)} not connected` : ""));

  const bar = getElement("margin-bar", HTMLElement);
  bar.className = severity;
  bar.style.width = `${(100 * (quorum + spareWeight)) / totalWeight}%`;
}

/** @param {Snapshot} snapshot @param {Status | undefined} status @param {boolean} isHeld @param {Snapshot | undefined} revealed */
export function renderSummary(snapshot, status, isHeld, revealed) {
  const { round, timestampMs, activationRound, committee } = snapshot;
  const margin = assessMargin(snapshot, isHeld ? undefined : status, revealed);
  setText("round-age", status ? `${formatDuration(status.time_ms - timestampMs)} ago` : "");
  setText("round", formatInteger(round));
  setText("round-detail", formatDateTime(timestampMs));

  const pricedCount = renderCoverage(snapshot);

  const countedMembers = listCountedMembers(snapshot);
  const countedShare = ((100 * sumWeights(countedMembers)) / margin.totalWeight).toFixed(1);
  const change = activationRound > 0 ? ` · new committee at ${formatInteger(activationRound)}` : "";
  setText("participation", `${formatInteger(countedMembers.length)} / ${formatInteger(committee.members.length)}`);
  setText("participation-detail", `${countedShare}% of the weight${change}`);

  setText("margin-heading", isHeld ? `Spare weight in round ${formatInteger(round)}` : "Spare weight");
  renderMargin(margin, pricedCount > 0);
}

import { fetchReveals, fetchRound, fetchRoundAtTime, fetchRoundFrom, fetchStatus, findResult } from "./api.js";
import { Chart } from "./chart.js";
import { getElement, setFailureNote, setText } from "./dom.js";
import { formatDateTime, formatInteger, formatPrice } from "./format.js";
import { listAlerts } from "./health.js";
import { fetchChanges, fetchHistory, selectRange } from "./history.js";
import { renderMembers } from "./members.js";
import { RoundNavigation } from "./navigation.js";
import { PriceTable } from "./prices.js";
import { Resource } from "./resource.js";
import { isValidPair, parseTarget, readSelection, resolvePair, updateSelection } from "./selection.js";
import { renderHealth, renderIdentity, renderSummary } from "./summary.js";

/**
 * @import { Snapshot, Status } from "./api.js"
 * @import { Alert } from "./health.js"
 * @import { Changes, History, Range } from "./history.js"
 * @import { Target } from "./selection.js"
 */

// Polling takes none of a validator's few subscriber slots, and a hidden tab sends no request.
const POLL_INTERVAL_MS = 1000;
const PANEL_RETRY_INTERVAL_MS = 2000;
/** After a longer gap between polls, the tab was hidden or the device asleep. */
const MAX_POLL_GAP_MS = 3000;
/** Transcripts grow with members times pairs, so their refresh rate is bounded by size: 25 KB/s. */
const TRANSCRIPT_BYTES_PER_MS = 25;

/** @type {Resource<Status>} */
const status = new Resource(updatePage, 0.5 * POLL_INTERVAL_MS);
/** The health is judged on the latest round, also while a past one is held. @type {Resource<Snapshot>} */
const latest = new Resource(updatePage, 0.5 * POLL_INTERVAL_MS);
/** @type {Resource<Snapshot>} */
const held = new Resource(updatePage, PANEL_RETRY_INTERVAL_MS);
/** @type {Resource<Snapshot>} */
const heldReveals = new Resource(updatePage, PANEL_RETRY_INTERVAL_MS);
/** @type {Resource<Snapshot>} */
const latestReveals = new Resource(updatePage, PANEL_RETRY_INTERVAL_MS);
/** @type {Resource<Changes>} */
const changes = new Resource(updatePage, PANEL_RETRY_INTERVAL_MS);
/** @type {Resource<History>} */
const history = new Resource(updatePage, PANEL_RETRY_INTERVAL_MS);

const chart = new Chart();
const navigation = new RoundNavigation();
const priceTable = new PriceTable(updatePage);
/** @type {Range | undefined} */
let chartRange;
/** @type {string | undefined} */
let networkId;
let pollTimeMs = Date.now();

/** Shows the fragment's value in the list `name`, or the list's default. @param {"change" | "history"} name @param {URLSearchParams} parameters */
function syncList(name, parameters) {
  const list = getElement(`${name}-length`, HTMLSelectElement);
  const options = [...list.options];
  const option = options.find(({ value }) => value === parameters.get(name)) ?? options.find((item) => item.defaultSelected);
  if (option && !option.selected) option.selected = true;
  return Number(list.value);
}

/** @param {number} round */
function refreshLatestRound(round) {
  latest.refresh("", round, (signal) => fetchRound(round, signal));
  latestReveals.refresh("", round, async (signal) => {
    const snapshot = await fetchReveals(round, signal);
    latestReveals.delayNextRequest(snapshot.byteCount / TRANSCRIPT_BYTES_PER_MS);
    return snapshot;
  });
}

/** @param {Target | undefined} target @param {number} latestRound @returns {Snapshot | undefined} The round to show. */
function refreshShownRound(target, latestRound) {
  if (target === undefined || "error" in target) {
    held.reset();
    heldReveals.reset();
    return target ? undefined : latest.value;
  }
  if ("round" in target) {
    held.refresh(`round ${target.round}`, "", (signal) => fetchRoundFrom(target.round, signal));
  } else {
    // The round at a time is final only once a later round exists.
    const isFinal = target.timeMs < (status.value?.latest_timestamp_ms ?? 0);
    held.refresh(`time ${target.timeMs}`, isFinal ? "" : latestRound, (signal) => fetchRoundAtTime(target.timeMs, signal));
  }
  return held.value;
}

/** @param {Snapshot} shown @param {Snapshot} latestSnapshot @param {string} pair @param {boolean} isHeld @param {URLSearchParams} parameters */
function refreshPanels(shown, latestSnapshot, pair, isHeld, parameters) {
  const scope = isHeld ? `round ${shown.round}` : "latest";
  if (isHeld) heldReveals.refresh(scope, "", (signal) => fetchReveals(shown.round, signal));

  const windowSeconds = syncList("change", parameters);
  if (status.value !== undefined) {
    const roundCount = Math.max(1, Math.round((1000 * windowSeconds) / status.value.period_ms));
    changes.refresh(`${scope} ${roundCount}`, shown.round, (signal) => fetchChanges(shown, roundCount, signal));
  }

  const range = selectRange(syncList("history", parameters), latestSnapshot.round, isHeld ? shown.round : undefined, chartRange);
  chartRange = latest.value && range; // A range that was chosen without the latest round is not centered.
  const previous = history.value;
  if (previous && (shown.round < previous.from || (isHeld && shown.round > previous.to))) history.reset();
  if (!isValidPair(pair)) history.reset();
  else
    history.refresh(pair, `${range.from} ${range.to}`, (signal) =>
      fetchHistory(pair, range, history.value, latestSnapshot, signal),
    );
}

/** @param {Snapshot} shown @param {string} pair @param {boolean} isHeld @param {string} sortKey */
function renderPanels(shown, pair, isHeld, sortKey) {
  const result = findResult(shown, pair);
  const reveals = isHeld ? heldReveals : latestReveals;
  const points = history.value?.points ?? [];
  renderSummary(shown, status.currentValue?.time_ms);
  priceTable.render(shown, changes.currentValue, pair, sortKey);
  setText("pair-name", pair);
  if (result) setText("pair-price", formatPrice(result.price), "figure");
  else setText("pair-price", shown.committee.pairs.includes(pair) ? "No price" : "Not listed", "figure warning");
  chart.render(points, shown.round);
  renderMembers(reveals.currentValue ?? shown, pair, points, (isHeld ? undefined : status.currentValue?.missing_members) ?? []);
  setFailureNote("change-note", "Changes", changes.problem);
  setFailureNote("history-note", "History", history.problem);
  setFailureNote("reveal-note", "Reveals", reveals.problem);
}

/** @param {boolean} isHeld @returns {boolean} Whether the latest round on the page may be outdated. */
function updateHealth(isHeld) {
  const [node, snapshot] = [status.currentValue, latest.value];
  // After a gap between polls, the round on the page is older than the node's until it has loaded.
  const isUpdating = node === undefined || snapshot === undefined || snapshot.round < node.latest_round - 1;
  /** @type {Alert[]} */
  const alerts = node ? listAlerts(node, isUpdating ? undefined : snapshot, latestReveals.currentValue) : [];
  const problem = status.problem || latest.problem;
  if (problem) {
    const [label, title] = status.problem
      ? ["Unreachable", "This node is unreachable"]
      : ["Not live", "The latest round did not load"];
    const detail = snapshot
      ? `The last one loaded is ${formatInteger(snapshot.round)}, of ${formatDateTime(snapshot.timestampMs)}.`
      : "";
    alerts.unshift({ severity: "bad", label, title: `${title}: ${problem}.`, detail, isOutdated: true });
  }
  renderHealth(alerts, isUpdating ? "Updating" : isHeld ? "Held" : "Live");
  return isUpdating || alerts.some((alert) => alert.isOutdated);
}

/** Requests what the selection lacks, and renders what has arrived. */
function updatePage() {
  const node = status.value;
  if (node !== undefined) {
    networkId ??= node.network_id;
    if (networkId !== node.network_id) location.reload();
    if (node.latest_round > 0) refreshLatestRound(node.latest_round);
    renderIdentity(node);
  }
  const { pairText, parameters } = readSelection();
  const targetText = parameters.get("round") ?? parameters.get("time");
  const target = targetText === null ? undefined : parseTarget(targetText);
  const isHeld = target !== undefined;
  const latestRound = latest.value?.round ?? 0;
  const shown = refreshShownRound(target, latestRound);
  navigation.render(target, shown, held.problem, latestRound);
  if (shown !== undefined) {
    const pair = resolvePair(pairText, shown.committee.pairs);
    // A held round can arrive before the status that announces it.
    refreshPanels(shown, latest.value && latestRound >= shown.round ? latest.value : shown, pair, isHeld, parameters);
    renderPanels(shown, pair, isHeld, parameters.get("sort") ?? "");
  }
  const isOutdated = updateHealth(isHeld);
  document.body.classList.toggle("outdated", isOutdated && !isHeld);
  document.body.classList.toggle("held", isHeld);
  // The panels must not show one round under the name of another.
  document.body.classList.toggle("empty", shown === undefined);
}

function pollStatus() {
  if (document.hidden) {
    document.title = "Paused · Price oracle";
    return;
  }
  if (Date.now() - pollTimeMs > MAX_POLL_GAP_MS) for (const resource of [status, latestReveals, changes]) resource.reset();
  pollTimeMs = Date.now();
  status.refresh("", performance.now(), fetchStatus);
  updatePage();
}

for (const name of ["change", "history"]) {
  const list = getElement(`${name}-length`, HTMLSelectElement);
  list.addEventListener("change", () => {
    updateSelection({ [name]: list.value });
  });
}
getElement("member-search", HTMLInputElement).addEventListener("input", updatePage);
window.addEventListener("hashchange", updatePage);
document.addEventListener("visibilitychange", pollStatus);
setInterval(pollStatus, POLL_INTERVAL_MS);
pollStatus();

import { fetchSnapshot, fetchStatus, findResult } from "./api.js";
import { Chart } from "./chart.js";
import { formatPrice, getElement, setText } from "./dom.js";
import { PairHistory } from "./history.js";
import { renderMembers } from "./members.js";
import { PriceTable } from "./prices.js";
import { renderHealth, renderSummary } from "./summary.js";

/** @import { Snapshot, Status } from "./api.js" */

// Polling takes none of a validator's few subscriber slots, and a hidden tab sends no request.
const POLL_INTERVAL_MS = 1000;
/** Transcripts grow with members times pairs, so their refresh rate is bounded by size: 25 KB/s. */
const TRANSCRIPT_BYTES_PER_MS = 25;

/** @type {Status | undefined} */
let status;
/** The node's clock minus the browser's. */
let clockOffsetMs = 0;
let isReachable = true;
/** @type {Snapshot | undefined} */
let snapshot;
/** @type {Snapshot | undefined} */
let previousSnapshot;
/** @type {Snapshot | undefined} */
let revealSnapshot;
let nextTranscriptTimeMs = 0;
let isLoadingSnapshot = false;
/** @type {PairHistory | undefined} */
let pairHistory;

const historyLength = getElement("history-length", HTMLSelectElement);
const chart = new Chart();
const priceTable = new PriceTable((pair) => {
  location.hash = pair;
  getElement("history", HTMLElement).scrollIntoView({ block: "nearest", behavior: "smooth" });
}, renderRound);

function renderRound() {
  if (snapshot === undefined || pairHistory === undefined) return;
  const { pair, points, message } = pairHistory;
  const result = findResult(snapshot, pair);
  renderSummary(snapshot);
  priceTable.render(snapshot, previousSnapshot, pair);
  setText("pair-name", pair);
  if (result) setText("pair-price", formatPrice(result.price), "figure");
  else setText("pair-price", snapshot.committee.pairs.includes(pair) ? "No price" : "Not listed", "figure warning");
  chart.render(points, message);
  renderMembers(revealSnapshot ?? snapshot, pair, points);
}

function renderStatus() {
  if (status !== undefined || !isReachable) renderHealth(status, snapshot, Date.now() + clockOffsetMs, isReachable);
}

/** Shows the pair that the URL fragment names, or else the first one. */
async function updateSelection() {
  if (snapshot === undefined) return;
  const fragmentPair = /^#([A-Z0-9]{1,20}-[A-Z0-9]{1,20})$/.exec(location.hash.toUpperCase().replace("/", "-"))?.[1];
  const pair = fragmentPair ?? snapshot.committee.pairs[0] ?? "";
  const roundCount = Number(historyLength.value);
  if (pairHistory?.pair !== pair || pairHistory.roundCount !== roundCount) pairHistory = new PairHistory(pair, roundCount);
  const update = pairHistory.extendTo(snapshot);
  renderRound();
  await update;
  renderRound();
}

/** Loads round `round` and its reveals, unless they are loaded or not yet due. @param {number} round */
async function updateSnapshot(round) {
  const isNewRound = round > (snapshot?.round ?? 0);
  const lacksReveals = isNewRound || (round === snapshot?.round && snapshot.reveals === undefined);
  const includeReveals = lacksReveals && performance.now() >= nextTranscriptTimeMs;
  if (isLoadingSnapshot || !(isNewRound || includeReveals)) return;
  isLoadingSnapshot = true;
  // After a failure, the next polls get prices only: the node limits concurrent transcript requests.
  if (includeReveals) nextTranscriptTimeMs = performance.now() + 5 * POLL_INTERVAL_MS;
  try {
    const loadedSnapshot = await fetchSnapshot(round, includeReveals, snapshot);
    if (isNewRound) previousSnapshot = snapshot;
    snapshot = loadedSnapshot;
    if (includeReveals) revealSnapshot = snapshot;
    if (snapshot.reveals) nextTranscriptTimeMs = performance.now() + snapshot.byteCount / TRANSCRIPT_BYTES_PER_MS;
  } catch (error) {
    console.warn(`round ${round} failed to load`, error); // The next poll retries, and the age of the shown round raises the banner.
  } finally {
    isLoadingSnapshot = false;
  }
}

/** @param {Status} receivedStatus */
async function applyStatus(receivedStatus) {
  if (status !== undefined && status.network_id !== receivedStatus.network_id) location.reload();
  status = receivedStatus;
  clockOffsetMs = status.time_ms - Date.now();
  await updateSnapshot(status.latest_round);
  renderStatus();
  await updateSelection();
}

async function pollStatus() {
  if (!document.hidden) {
    const receivedStatus = await fetchStatus().catch(() => undefined);
    isReachable = receivedStatus !== undefined;
    // Not awaited, so that a slow download cannot delay the detection of an unreachable node.
    if (receivedStatus !== undefined) void applyStatus(receivedStatus);
    else renderStatus();
  }
  setTimeout(() => void pollStatus(), POLL_INTERVAL_MS);
}

window.addEventListener("hashchange", () => void updateSelection());
historyLength.addEventListener("change", () => void updateSelection());
document.addEventListener("visibilitychange", renderStatus);
void pollStatus();

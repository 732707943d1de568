import { assessHealth, isStaleAt } from "./health.js";
import { fetchHeldRound } from "./held-round.js";
import { RoundNavigation } from "./navigation.js";
import { NodeState, POLL_INTERVAL_MS } from "./node-state.js";
import { Panels } from "./panels.js";
import { ProposalPanel } from "./proposals.js";
import { Resource } from "./resource.js";
import { readSelection } from "./selection.js";
import { renderHealth, renderIdentity } from "./summary.js";

/**
 * @import { Snapshot } from "./api.js"
 * @import { HeldRound } from "./held-round.js"
 * @import { Target } from "./target.js"
 */

/** After a longer gap between polls, the tab was hidden or the device asleep. */
const MAX_POLL_GAP_MS = 3000;

const node = new NodeState(updatePage);
/** @type {Resource<HeldRound>} */
const held = new Resource(updatePage);
const navigation = new RoundNavigation();
const panels = new Panels(node, updatePage);
const proposalPanel = new ProposalPanel(updatePage);
/** The round in the panels. It stays, under its own number, while the next selection loads. @type {Snapshot | undefined} */
let shown;
/** @type {string | undefined} */
let networkId;
let hasSeenFork = false;
/** Changes whenever a restart may have dropped a loaded round. */
let restartKey = "";
let pollTimeMs = Date.now();

/** @param {Target | undefined} target @returns {Snapshot | undefined} The selected round, once it has loaded. */
function refreshSelectedRound(target) {
  if (target === undefined) {
    held.reset();
    return node.latest.value;
  }

  const status = node.status.value;
  // The round at a time is final only once a later round exists.
  const isFinal = "round" in target || target.timeMs < (status?.latest_timestamp_ms ?? 0);
  const version = isFinal ? "" : (node.latest.value?.round ?? 0);
  held.refresh(JSON.stringify(target), version, (signal) => fetchHeldRound(target, status, signal));
  return held.value;
}

function resetPastRounds() {
  node.reveals.reset();
  held.reset();
  panels.resetPastRounds();
}

/** Requests what the selection lacks, and renders what has arrived. */
function updatePage() {
  const status = node.status.value;
  if (status !== undefined) {
    networkId ??= status.network_id;
    hasSeenFork ||= Boolean(status.fork_round);
    // After a fork, any loaded round may be of the abandoned branch.
    if (networkId !== status.network_id || (hasSeenFork && !status.fork_round)) location.reload();
    const newRestartKey = `${status.incarnation} ${status.last_orphan_round ?? 0}`;
    if (restartKey !== "" && restartKey !== newRestartKey) {
      node.latest.reset();
      resetPastRounds();
    }
    restartKey = newRestartKey;
    node.refreshRound();
    renderIdentity(status);
    proposalPanel.update(status);
  }

  const nowMs = status?.time_ms ?? Date.now();
  const selection = readSelection(nowMs);
  const { target } = selection;
  const isHeld = target !== undefined;
  const snapshot = refreshSelectedRound(target);
  const isStale = Boolean(isHeld && "timeMs" in target && snapshot && status && isStaleAt(snapshot, target.timeMs, status));
  navigation.render({
    ...selection,
    snapshot,
    isStale,
    problem: held.problem,
    latestRound: node.latest.value?.round ?? 0,
    nowMs,
  });

  const isLoading = isHeld && snapshot === undefined && held.problem === "";
  if (!isLoading) shown = snapshot;
  if (snapshot !== undefined) panels.refresh(snapshot, selection);
  if (shown !== undefined) panels.render(shown, selection);

  const health = assessHealth(node);
  renderHealth(health, isHeld);
  document.body.classList.toggle("outdated", isLoading || isStale || (health.isOutdated && !isHeld));
  document.body.classList.toggle("held", isHeld);
  document.body.classList.toggle("empty", shown === undefined);
}

function pollStatus() {
  if (document.hidden) {
    document.title = "Paused · Price oracle";
    return;
  }

  if (Date.now() - pollTimeMs > MAX_POLL_GAP_MS) {
    node.status.reset();
    // The node may have changed branches meanwhile.
    resetPastRounds();
  }
  pollTimeMs = Date.now();
  node.pollStatus();
  updatePage();
}

window.addEventListener("hashchange", updatePage);
document.addEventListener("visibilitychange", pollStatus);
setInterval(pollStatus, POLL_INTERVAL_MS);
pollStatus();

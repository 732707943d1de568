import { fetchRestartAfter, fetchReveals, fetchRound, fetchStatus } from "./api.js";
import { Resource } from "./resource.js";

/** @import { Restart, Snapshot, Status } from "./api.js" */

// Polling takes none of a validator's few subscriber slots, and a hidden tab sends no request.
export const POLL_INTERVAL_MS = 1000;
/** Transcripts grow with members times pairs, so their refresh rate is bounded by size: 25 KB/s. */
const TRANSCRIPT_BYTES_PER_MS = 25;

/** The node's present: its status, its latest round and recent reveals. The alerts use it, also while a past round is held. */
export class NodeState {
  /** @type {Resource<Status>} */
  status;
  /** @type {Resource<Snapshot>} */
  latest;
  /** @type {Resource<Snapshot>} */
  reveals;
  /** The restart that dropped the last orphan. @type {Resource<Restart | undefined>} */
  truncation;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.status = new Resource(onChange, POLL_INTERVAL_MS / 2);
    this.latest = new Resource(onChange, POLL_INTERVAL_MS / 2);
    this.reveals = new Resource(onChange);
    this.truncation = new Resource(onChange);
  }

  /** The latest round, unless the node has moved on, as after a gap between polls, or has lost it. */
  get currentSnapshot() {
    const status = this.status.currentValue;
    const snapshot = this.latest.value;
    return status && snapshot && [0, 1].includes(status.latest_round - snapshot.round) ? snapshot : undefined;
  }

  pollStatus() {
    this.status.refresh("", performance.now(), fetchStatus);
  }

  /** Requests the round that the status announces. */
  refreshRound() {
    const round = this.status.value?.latest_round;
    if (round === 0) {
      this.latest.reset();
      this.reveals.reset();
    }
    if (!round) return;

    const lostRound = this.status.value?.last_orphan_round;
    // The node names the restart only once a round follows it.
    const version = this.truncation.value ? "" : round;
    if (lostRound) this.truncation.refresh(String(lostRound), version, (signal) => fetchRestartAfter(lostRound, signal));
    this.latest.refresh("", round, (signal) => fetchRound(round, signal));
    this.reveals.refresh("", round, async (signal) => {
      const snapshot = await fetchReveals(round, signal);
      this.reveals.delayNextRequest(snapshot.byteCount / TRANSCRIPT_BYTES_PER_MS);
      return snapshot;
    });
  }
}

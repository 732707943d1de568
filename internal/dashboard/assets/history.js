import { fetchHistory, findResult } from "./api.js";

/** @import { Point, Snapshot } from "./api.js" */

const RETRY_INTERVAL_MS = 10_000;

/** The last rounds of one pair. It is loaded once, and then extended from the rounds that the page has anyway. */
export class PairHistory {
  /** @type {Point[]} */
  points = [];
  /** Explains missing points. */
  message = "Loading history…";
  /** `points` has every round of the window that lists the pair, up to this one. */
  #completeRound = 0;
  #nextFetchTimeMs = 0;

  /** @param {string} pair @param {number} roundCount */
  constructor(pair, roundCount) {
    this.pair = pair;
    this.roundCount = roundCount;
  }

  /** Extends the history to `snapshot`, with at most one request in flight. @param {Snapshot} snapshot */
  async extendTo(snapshot) {
    const { round, previousRound, timestampMs, committeeHash, counted } = snapshot;
    if (round <= this.#completeRound || performance.now() < this.#nextFetchTimeMs) return;
    const firstRound = Math.max(1, round - this.roundCount + 1);
    const from = Math.max(firstRound, this.#completeRound + 1);
    this.#nextFetchTimeMs = Infinity;
    try {
      const missingPoints = from <= previousRound ? await fetchHistory(this.pair, from, previousRound) : [];
      const point = { round, timestampMs, committeeHash, counted, result: findResult(snapshot, this.pair) };
      if (snapshot.committee.pairs.includes(this.pair)) missingPoints.push(point);
      this.points = [...this.points, ...missingPoints].filter((candidate) => candidate.round >= firstRound);
      this.#completeRound = round;
      this.#nextFetchTimeMs = 0;
      this.message = "";
    } catch (error) {
      this.#nextFetchTimeMs = performance.now() + RETRY_INTERVAL_MS;
      this.message = `History is unavailable (${String(error)})`;
    }
  }
}

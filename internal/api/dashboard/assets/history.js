import { fetchFromStoredRound, fetchPoints, fetchRoundInForce, findResult } from "./api.js";
import { computeRatio } from "./format.js";
import { getMedian } from "./results.js";

/**
 * @import { Point, Snapshot } from "./api.js"
 * @typedef {{from: number, to: number}} Range Inclusive round numbers.
 * @typedef {Range & {roundCount: number}} ChartRange With the length that the user selected.
 * @typedef {Range & {pair: string, points: Point[]}} History Has every round of the range that lists the pair.
 * @typedef {Range & {kind: "skipped" | "unknown", next: Point}} Gap Unpublished rounds before the point `next`.
 * @typedef {{baseRound: number, baseTimestampMs: number, ratios: Map<string, number>, pairsWithoutBase: Set<string>}} Changes
 */

/**
 * Ends the chart at the latest round, or centers it on a held one.
 * @param {number} roundCount
 * @param {number} latestRound
 * @param {number | undefined} heldRound
 * @param {ChartRange | undefined} previous Is kept while it has that length and fits, so that a step or a tap does not move the chart.
 * @returns {ChartRange}
 */
export function selectRange(roundCount, latestRound, heldRound, previous) {
  let to = latestRound;
  if (heldRound !== undefined) {
    const isInRange = previous?.roundCount === roundCount && heldRound >= previous.from && heldRound <= previous.to;
    const centeredEnd = Math.min(latestRound, Math.max(roundCount, heldRound + Math.floor(roundCount / 2)));
    to = isInRange ? previous.to : centeredEnd;
  }
  return { from: Math.max(1, to - roundCount + 1), to, roundCount };
}

/**
 * Requests only the rounds that neither `previous` nor `latest` has, so that a live chart costs one request.
 * @param {string} pair
 * @param {Range} range
 * @param {History | undefined} previous
 * @param {Snapshot} latest
 * @param {AbortSignal} signal
 * @returns {Promise<History>}
 */
export async function fetchHistory(pair, { from, to }, previous, latest, signal) {
  const reusable = previous !== undefined && previous.from <= from ? previous : { to: 0, points: [] };
  const points = reusable.points.filter(({ round }) => round >= from && round <= to);
  const firstMissing = Math.max(from, reusable.to + 1);
  const lastMissing = Math.min(to, latest.previousRound);
  /** @param {number} first */
  const fetchMissing = async (first) => (first <= lastMissing ? fetchPoints(pair, first, lastMissing, signal) : []);
  points.push(...(await fetchFromStoredRound(firstMissing, fetchMissing)));

  const { round, previousRound, lastUnknownRound, timestampMs, committeeHash, counted } = latest;
  const result = findResult(latest, pair);
  if (round >= firstMissing && round <= to && result)
    points.push({ round, previousRound, lastUnknownRound, timestampMs, committeeHash, counted, result });
  return { pair, from, to, points };
}

/** @param {History} history @returns {Gap[]} */
export function listRoundGaps({ from, points }) {
  return points.flatMap((next, index) => {
    const [previous, { round, previousRound, lastUnknownRound }] = [points[index - 1], next];
    // The points lack the base of a restart if it has no certificate.
    const lacksBase = lastUnknownRound >= previousRound && previous?.committeeHash === next.committeeHash;
    const first = Math.max(from, (lacksBase ? previous.round : previousRound) + 1);
    /** @type {Gap[]} */
    const gaps = [
      { kind: "unknown", from: first, to: lastUnknownRound, next },
      { kind: "skipped", from: Math.max(first, lastUnknownRound + 1), to: round - 1, next },
    ];
    return gaps.filter((gap) => gap.from <= gap.to);
  });
}

/**
 * Returns the round `roundCount` rounds before `snapshot`, or the node's first.
 * @param {Snapshot} snapshot
 * @param {number} roundCount
 * @param {Snapshot | undefined} known Is returned without a request if it is that round.
 * @param {AbortSignal} signal
 */
export async function fetchChangeBase(snapshot, roundCount, known, signal) {
  const baseRound = Math.max(1, snapshot.round - roundCount);
  return known?.round === baseRound ? known : fetchFromStoredRound(baseRound, (round) => fetchRoundInForce(round, signal));
}

/** @param {Snapshot} snapshot @param {Snapshot} base @returns {Changes} */
export function computeChanges(snapshot, base) {
  const basePrices = new Map(base.committee.pairs.map((pair, index) => [pair, getMedian(base.results[index])]));
  /** @type {Changes["ratios"]} */
  const ratios = new Map();
  /** @type {Changes["pairsWithoutBase"]} */
  const pairsWithoutBase = new Set();
  for (const [index, pair] of snapshot.committee.pairs.entries()) {
    const price = getMedian(snapshot.results[index]);
    const basePrice = basePrices.get(pair);
    if (price === undefined) continue;
    if (basePrice === undefined) pairsWithoutBase.add(pair);
    else ratios.set(pair, computeRatio(price, basePrice));
  }
  return { baseRound: base.round, baseTimestampMs: base.timestampMs, ratios, pairsWithoutBase };
}

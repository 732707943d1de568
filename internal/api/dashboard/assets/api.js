import { decodeFrames } from "./decode.js";
import { formatInteger } from "./format.js";

/**
 * @import { Result, Reveals, Round } from "./decode.js"
 * @typedef {object} Status
 * @property {string} state
 * @property {string} role
 * @property {string} [member_name]
 * @property {string} [public_key]
 * @property {string} [wait_reason]
 * @property {number} [fork_round]
 * @property {number} incarnation
 * @property {number} [last_orphan_round]
 * @property {number} [proposal_count]
 * @property {boolean} stale
 * @property {number} latest_round
 * @property {number} latest_timestamp_ms
 * @property {number} connected_weight
 * @property {number} needed_weight
 * @property {number} quorum_weight
 * @property {number} total_weight
 * @property {string[]} missing_members
 * @property {number} time_ms
 * @property {number} clock_offset_ms
 * @property {number} genesis_time_ms
 * @property {number} period_ms
 * @property {number} max_clock_skew_ms
 * @property {string} network_id
 * @property {string} network_name
 * @typedef {{id: string, state: string, expiry_round: number, edits: string[], edit_count: number, note?: string}} ProposedChange
 * @typedef {ProposedChange & {proposers: string[], approvers: string[], approving_weight: number}} Proposal
 * @typedef {{total_weight: number, quorum_weight: number, proposals: Proposal[], proposal_count: number}} ProposalList
 * @typedef {{members: {name: string, public_key: string, weight: number}[], pairs: string[], former_pairs?: {pair: string}[]}} Committee
 * @typedef {Round & {committee: Committee, reveals: Reveals | undefined, byteCount: number}} Snapshot
 * @typedef {{incarnation: number, previous_round: number, timestamp_ms: number}} Restart The first header after one.
 * @typedef {Pick<Round, "round" | "previousRound" | "lastUnknownRound" | "timestampMs" | "committeeHash" | "counted"> & {result: Result}} Point
 * @typedef {{no_price?: number, not_listed?: number, skipped?: number, unknown?: boolean}} Gaps
 * @typedef {Partial<Record<"open" | "high" | "low" | "close", {price: string, round: number}>>} CandlePrices
 * @typedef {CandlePrices & {start_ms: number, priced_count: number, gaps?: Gaps, complete: boolean}} Candle
 * @typedef {{round: number, previous_round: number, incarnation?: number, timestamp_ms: number}} JsonHeader
 * @typedef {JsonHeader & {committee_hash: string, counted: string, prices: [Result & {status: string}]}} JsonRound
 */

const TIMEOUT_MS = 5000;
const LARGE_RESPONSE_TIMEOUT_MS = 20_000;

/** @type {Map<string, Committee>} */
const committees = new Map();

/** The node started from a checkpoint after the requested round. */
export class PrunedError extends Error {
  /** @param {number} firstRound */
  constructor(firstRound) {
    super(`this node's history starts at round ${formatInteger(firstRound)}`);
    this.firstRound = firstRound;
  }
}

/**
 * Calls `fetchFrom` with `round`, and again with the node's first round if that is later.
 * @template T
 * @param {number} round
 * @param {(round: number) => Promise<T>} fetchFrom
 */
export async function fetchFromStoredRound(round, fetchFrom) {
  try {
    return await fetchFrom(round);
  } catch (error) {
    if (error instanceof PrunedError) return fetchFrom(error.firstRound);
    throw error;
  }
}

/** @param {ArrayBuffer} body @returns {unknown} Undefined if `body` is not JSON. */
function parseJson(body) {
  try {
    return JSON.parse(new TextDecoder().decode(body));
  } catch {
    return undefined;
  }
}

/**
 * The page shows the message of each error, so it replaces those of the browser.
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchBody(path, signal, timeoutMs = TIMEOUT_MS) {
  const timeout = AbortSignal.timeout(timeoutMs);
  let response, body;
  try {
    // Rounds are cacheable forever, but a new devnet can reuse the origin of an old one.
    response = await fetch(`v1/${path}`, { cache: "no-store", signal: AbortSignal.any([signal, timeout]) });
    body = await response.arrayBuffer();
  } catch (cause) {
    throw new Error(timeout.aborted ? `the node sent no answer for ${timeoutMs / 1000} s` : "the connection failed", { cause });
  }
  if (response.ok) return body;

  const answer = /** @type {{error?: {code: string, message: string, next_round?: number}} | undefined} */ (parseJson(body));
  if (answer?.error?.code === "pruned" && answer.error.next_round) throw new PrunedError(answer.error.next_round);
  throw new Error(answer?.error?.message ?? `HTTP status ${response.status} came back`);
}

/** @param {string} path @param {AbortSignal} signal @param {number} [timeoutMs] @returns {Promise<unknown>} */
async function fetchJson(path, signal, timeoutMs) {
  const value = parseJson(await fetchBody(path, signal, timeoutMs));
  if (value === undefined) throw new Error("the answer is not JSON");
  return value;
}

/** @param {AbortSignal} signal */
export const fetchStatus = async (signal) => /** @type {Status} */ (await fetchJson("status", signal));

/** @param {AbortSignal} signal */
export const fetchProposals = async (signal) => /** @type {ProposalList} */ (await fetchJson("proposals", signal));

/** Returns the first restart after round `round`. @param {number} round @param {AbortSignal} signal */
export async function fetchRestartAfter(round, signal) {
  return /** @type {{restarts: Restart[]}} */ (await fetchJson(`restarts?after=${round}`, signal)).restarts[0];
}

/** @param {string} path @param {AbortSignal} signal @returns {Promise<Snapshot>} */
async function fetchSnapshot(path, signal, hasTranscript = false) {
  const buffer = await fetchBody(`${path}format=binary`, signal, hasTranscript ? LARGE_RESPONSE_TIMEOUT_MS : TIMEOUT_MS);
  if (buffer.byteLength === 0) throw new Error("it is not published yet");

  const round = decodeFrames(buffer, hasTranscript);
  const committee =
    committees.get(round.committeeHash) ??
    /** @type {Committee} */ (await fetchJson(`committees/${round.committeeHash}`, signal));
  committees.set(round.committeeHash, committee);
  return { ...round, committee, byteCount: buffer.byteLength };
}

/**
 * Unlike a range, it needs none of the node's few slots for large responses.
 * @param {number} round A published one.
 * @param {AbortSignal} signal
 */
export const fetchRound = (round, signal) => fetchSnapshot(`rounds/${round}?`, signal);

/**
 * Returns the first certified round from round `round` on. It counts an uncertified base before that round as part of its gap.
 * @param {number} round
 * @param {AbortSignal} signal
 * @returns {Promise<Snapshot>}
 */
export async function fetchRoundFrom(round, signal) {
  const first = await fetchSnapshot(`rounds?from=${round}&limit=1&`, signal);
  if (first.isCertified) return first;
  const next = await fetchRoundFrom(first.round + 1, signal);
  return { ...next, previousRound: first.previousRound, lastUnknownRound: Math.max(next.lastUnknownRound, first.round) };
}

/**
 * Returns round `round`, or else the last one before it, or else the next one.
 * @param {number} round
 * @param {AbortSignal} signal
 */
export async function fetchRoundInForce(round, signal) {
  const next = await fetchRoundFrom(round, signal);
  return next.round > round && next.previousRound > 0 ? fetchRoundFrom(next.previousRound, signal) : next;
}

/**
 * Returns the newest round at `timeMs`, or the first one if `timeMs` precedes it. It can be an uncertified base.
 * @param {number} timeMs
 * @param {AbortSignal} signal
 */
export const fetchRoundAtTime = (timeMs, signal) => fetchSnapshot(`rounds?from_ms=${timeMs}&limit=1&`, signal);

/** @param {number} round A published one. @param {AbortSignal} signal */
export async function fetchReveals(round, signal) {
  const snapshot = await fetchSnapshot(`rounds?from=${round}&limit=1&transcripts=true&`, signal, true);
  if (snapshot.reveals === undefined) throw new Error(`this node does not hold those of round ${round}`);
  return snapshot;
}

/**
 * Omits the rounds that do not list `pair`.
 * @param {string} pair
 * @param {number} from
 * @param {number} to Inclusive.
 * @param {AbortSignal} signal
 * @returns {Promise<Point[]>}
 */
export async function fetchPoints(pair, from, to, signal) {
  const path = `rounds?from=${from}&limit=${to - from + 1}&pairs=${encodeURIComponent(pair)}`;
  const { rounds } = /** @type {{rounds: JsonRound[]}} */ (await fetchJson(path, signal, LARGE_RESPONSE_TIMEOUT_MS));
  return rounds
    .filter(({ round, prices: [{ status }] }) => round <= to && (status === "priced" || status === "no_price"))
    .map(({ round, previous_round, incarnation = 0, timestamp_ms, committee_hash, counted, prices: [result] }) => ({
      round,
      previousRound: previous_round,
      lastUnknownRound: Math.max(0, incarnation - 1),
      timestampMs: timestamp_ms,
      committeeHash: committee_hash,
      counted,
      result,
    }));
}

/**
 * Requests only the candles from the first one that `known` lacks or has incomplete, so that a live chart rereads one interval.
 * @param {string} pair
 * @param {{fromMs: number, toMs: number, intervalMs: number}} range
 * @param {Candle[]} known Consecutive candles of the same pair and interval.
 * @param {AbortSignal} signal
 */
export async function fetchCandles(pair, { fromMs, toMs, intervalMs }, known, signal) {
  const kept = known.filter(({ start_ms }) => start_ms >= fromMs && start_ms < toMs);
  // Earlier incomplete ones lack rounds of the node's past, and stay until the selection changes.
  const candles = kept[0]?.start_ms === fromMs ? kept.slice(0, kept.findLastIndex(({ complete }) => complete) + 1) : [];
  /** @type {number | undefined} */
  let nextMs = fromMs + candles.length * intervalMs;
  while (nextMs !== undefined && nextMs < toMs) {
    const path = `candles/${encodeURIComponent(pair)}?from_ms=${nextMs}&to_ms=${toMs}&interval_ms=${intervalMs}`;
    const page = /** @type {{candles: Candle[], next_from_ms?: number}} */ (
      await fetchJson(path, signal, LARGE_RESPONSE_TIMEOUT_MS)
    );
    candles.push(...page.candles);
    nextMs = page.next_from_ms;
  }
  return candles;
}

/** Returns undefined if the round does not list `pair`. @param {Snapshot} snapshot @param {string} pair */
export const findResult = (snapshot, pair) => snapshot.results[snapshot.committee.pairs.indexOf(pair)];

/** Returns the pairs that only earlier committees have listed. @param {Snapshot} snapshot */
export const listRemovedPairs = ({ committee }) => committee.former_pairs?.map(({ pair }) => pair) ?? [];
